# B55: an order that came through `UNION ALL` was dropped

A model that tested queries found it. Over two ordered branches, `first` and `DISTINCT ON` gave the oldest rows where DuckDB gives the latest, and `LIMIT` gave any. With one branch, all were refused.

A set operation always called its result unordered. A `UNION ALL` is now ordered if any branch is, so those statements are refused. They run once they have an `ORDER BY` of their own.
Joins, groups and the other set operations still count as having no order. The case is in `what_is_not_supported_or_not_valid_is_refused_by_name`.
