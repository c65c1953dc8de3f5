# B84: a node's key alone could not run `status`

A model that tested the core with keys and TLS found it. With the folder that `keys issue --role node` writes, `status`, `tables`, `scrub` and `drop` exited with 2: "cannot read client.crt".

These commands ask for a client's key, and `Security::load` had one special case, which took a reader's in its place. It now takes the first of a client's, a reader's and a node's key that the folder has.
The first version preferred the node's to the reader's. An existing test failed on that, rightly, since a folder that had only read would have begun to write.
The cluster already allowed a node everything. The test is `a_nodes_key_alone_may_do_what_a_clients_may`, in `cli/tests/binary/keys.rs`. It costs nothing.
