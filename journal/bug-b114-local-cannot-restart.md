# B114: `local --data` could not start again

A model that tested the operator's tools found five ways into that state, each with its own cause.

| After | Cause | Now |
|---|---|---|
| a retirement | The retired worker exits, and any node that ends fails the start. | Its folder is renamed to `worker-N.retired`, and the cluster starts again without it, with a new worker if `--workers` asks for one. Nothing is deleted, since `--force` may have left a last copy there. |
| a start with fewer `--workers` | The others were witnesses and holders, and stayed down. | Every worker that has a folder starts. To have fewer, retire some. |
| revoking the first client key | The command used that key to wait for its nodes. | It uses the nodes' key. |
| losing the coordinators' folders | `init` was rightly refused, and the command stopped the nodes that `recover` needs. | It runs no `init` once a worker has been in a cluster. It warns that `recover` is needed, and keeps the nodes running. |
| a start that could not write | Each start rewrote `addresses` in place, and so emptied it. | It is written only when it grows, through a synced temporary file. |

The first start after a retirement takes one more round of starting the nodes for each retired worker. An `addresses` that an earlier release has already emptied is not mended.

The first fix still ran `init`, and went on if that was refused. Its test failed once on a loaded machine, and the output was not kept. The likely cause is that `init` is refused only if a worker has called in time, and otherwise forms a new cluster.

Each has a test in `cli/tests/binary/local.rs`.
