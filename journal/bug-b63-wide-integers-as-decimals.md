# B63: wide integers were taken for decimals

Models that tested queries found it. `total // 2` over a subquery's `coalesce(sum(n), 0)` was refused as a decimal, and so was `bit_xor` of a `UBIGINT`.

The resolver asked the evaluator for the stored type, in which a `HUGEINT` is a decimal. It now asks for [DuckDB's](types-through-text.md).
Bits are folded in a `BIGINT`, so the resolver takes a wider integer apart into words of 64 bits, and puts the results together. `bit_xor(DISTINCT x)` of a `HUGEINT` is refused by name, since its two words would be made distinct separately.

The statements with `total // 2` and `bit_and(u)` in `cli/tests/binary/queries.sql` fail on 48ea14f5.
