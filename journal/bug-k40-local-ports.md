# K40: a stopped local cluster could lose its ports

A model that [reviewed the choice of ports](bug-new-two-local-clusters-choose-one-port.md) showed it. A stopped cluster holds no port, so another cluster or program could take one, and the first could not start until that ended.

## What is fixed

On Linux, each new cluster now draws a loopback address of its own, out of 16 million, for its nodes. Other local clusters, and programs on `localhost`, no longer compete with it.
The pages stay on `localhost`, where tunnels look for them. Nothing knows a page by its address, so one whose port is taken moves.

The test is `a_stopped_cluster_keeps_its_nodes_addresses_though_a_new_one_has_chosen_the_same_ports`, in `cli/src/local.rs`.

## What is open

A node's port can still be taken by a program that listens on every address, on other systems, and in a folder that an earlier release made. The error names the port, and nothing is lost.
Moving the nodes was not built: the quorum knows its coordinators by their addresses, and can replace one only while the other two run, but a rival cluster takes a whole run of ports.
`a_cluster_on_localhost_can_listen_though_another_program_has_a_nodes_port` is expected to fail.
