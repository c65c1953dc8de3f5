# K60: an uploaded object lacked the bytes that its task wrote

A model [saw it once](result-layout.md) while it measured a partitioned join. The check before the commit caught it, so nothing was published.

One way to it has been provoked and fixed: [B30](bug-b30-cut-write-empties-object.md), in which a server stored a request that was cut after its headers. A hedge that is dropped is such a request, and [an earlier fault](uploads-under-throttling.md) was put down to one.
Nothing shows that this was the cause in that run, and no other cause was looked for.

The provocation is `a_write_that_is_cut_after_its_headers_leaves_no_empty_object`, in `commit_safety.rs`. It cuts the first write of every object, and passes.
