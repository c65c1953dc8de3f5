# K60: an uploaded object lacked the bytes that its task wrote

A model [saw it once](result-layout.md) while it measured a partitioned join. The check before the commit caught it, so nothing was published.

One way to it has been provoked and fixed: [B30](bug-b30-cut-write-empties-object.md), in which a server stored a request that was cut after its headers. A hedge that is dropped is such a request, and [an earlier fault](uploads-under-throttling.md) was put down to one.
Nothing shows that this was the cause in that run, and no other cause was looked for.

The provocation is `a_write_that_is_cut_after_its_headers_leaves_no_empty_object`, in `commit_safety.rs`. It cuts the first write of every object, and passes.

**A later try.** A model ran partitioned joins into SeaweedFS through a proxy that cut and stalled requests, and checked every row. On 48ea14f5, 43 joins with 559 faulted writes gave this error once, and B30's unreadable table twice. On 3e2a1309, 671 joins with 1,821 faulted writes, 27 pauses and 6 kills were all right. That suggests that B30's fix covers it, but the one hit was neither repeated nor traced.
