# K40: a stopped local cluster could lose its ports

A model that [reviewed the choice of ports](bug-new-two-local-clusters-choose-one-port.md) showed it. A stopped cluster holds no port, so another cluster or program could take one, and the first could not start until that ended.

## What is fixed

On Linux, each new cluster now draws a loopback address of its own, out of 16 million, for its nodes. Other local clusters, and programs on `localhost`, no longer compete with it.
The pages stay on `localhost`, where tunnels look for them. Nothing knows a page by its address, so one whose port is taken moves.

The test is `a_stopped_cluster_keeps_its_nodes_addresses_though_a_new_one_has_chosen_the_same_ports`, in `cli/src/local.rs`.

## What is open

A node's port can still be taken by a program that listens on every address, on other systems, and in a folder that an earlier release made. The error names the port, and nothing is lost.
`a_cluster_on_localhost_can_listen_though_another_program_has_a_nodes_port` is expected to fail.

## Moving the nodes

`local` could give a node a new address, as it does a page. That was tried by rewriting the file `addresses` of a stopped cluster with three workers and one table, once for each row.

| What moved | Result |
|---|---|
| One coordinator | The cluster was up in 4 s, with three voters, and the table was exported whole. |
| One worker | `local` took 15 s to start. Neither `status` nor `export` answered within 8 s. |
| Every node | The same. |

So the guess that a coordinator cannot move was wrong. But a new address alone is no fix for a worker, or for a run of ports. Why those clusters did not answer was not traced, and moving a single coordinator is not built.
