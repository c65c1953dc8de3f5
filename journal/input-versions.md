# A request names the versions of its inputs

`JobRequest::input_versions` maps an input, as the request names it, to the version that its client has listed or compiled for. The leader plans for exactly
those, or refuses with `InputWithdrawn`. A version never gets its name back, so no delayed copy of a refused request can start, and the refusal need not be logged.
The map is no argument of the job, and is emptied before the request is logged.

These were considered, and not built:

| Design | Why not |
|---|---|
| Put the random names of listings in the place of the user's URLs | A repeat could no longer be compared by what was typed. That was B44's cause for lists. |
| Name a listing after the submission's token | It does nothing for a statement whose table is replaced. |
| Send a digest of the schema, so that a replacement with the same columns passes | A plan also depends on sizes, which decide what is a lookup. |
| Keep the old version for the client | Stored data would need a lease, and a drop would not free its room. |

A plain `join` of the cluster's tables sends no versions, since the leader resolves its columns itself.
