# A `WHERE` was ignored after a comment that ended in a lone CR

A model that reviewed the release from its manual found it. DuckDB ends a `--` comment at a CR, and the tokenizer only at an LF, so the rest of the statement was part of the comment.

Such a text is refused, in statements and in expressions. Replacing each CR would change strings too. The case is in `what_is_not_supported_or_not_valid_is_refused_by_name`.
