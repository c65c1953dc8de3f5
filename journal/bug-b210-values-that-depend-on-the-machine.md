# B210: `exp` and `sin` had other bits on other processors

A model that triaged the known issues switched off glibc's FMA code on one of two workers, as an older processor would. `--on "exp(a)=exp(b)"` then lost 150 of 400,000 rows, with exit code 0.
Rust's `f64::exp`, which DataFusion calls, is the system's C library. That picks its code by the processor, and changes between its releases. Equal inputs on two workers gave unequal keys.

## The fix

These functions now come from the `libm` crate. It is compiled in, and uses only operations whose results IEEE 754 fixes. These are the differences among 400,000 random inputs between 0.5 and 20:

| Function | c19fc0fc, with FMA and without | Now, with and without | Now against c19fc0fc | By at most |
|---|--:|--:|--:|---|
| `exp` | 310 | 0 | 39,545 | 1 double |
| `ln` | 6 | 0 | 19,749 | 1 |
| `log10` | 12 | 0 | 40,100 | 2 |
| `pow` | 284 | 0 | 39,720 | 1 |
| `sin` | 254 | 0 | 12,720 | 1 |
| `tan` | 4 | 0 | 14,829 | 1 |
| `atan2` | 107 | 0 | 45,034 | 1 |

**Cost.** Up to a ninth of all values now differ from DuckDB's on Linux in the last bit, and `exp(1)` is 2.7182818284590455. Whole powers of ten and two and their logarithms stay exact, which a test checks. That test [missed some powers of ten](bug-b270-powers-of-ten.md). Speed was not measured.

| Other way | Why not |
|---|---|
| A correctly rounded library, such as a port of CORE-MATH | It would agree with glibc far more often. But such code has paths with and without FMA, so agreement would rest on each being right for every input. `libm` has one path, and was already in the build. It was not tried. |
| Refuse workers whose library differs | Real clusters mix processors, and no probe proves that two libraries agree everywhere. |
| Link the C library statically | It still picks its code by the processor. |

## The same kind

| Could differ | Found | Done |
|---|---|---|
| `round`'s power of ten, and that of a decimal `avg` | `powf` is the C library, and `powi` promises no rounding | It is parsed from `1eN`. |
| Arrow's casts of decimals | `powi`, which is the compiler's loop of multiplications | Its bits are pinned in a test. |
| NaN | Expressions gave one NaN, but aggregates gave the processor's: `sum` of both infinities had its sign set on x86. Keys and groups take all NaNs for equal. | Aggregates give the same NaN. |
| `sqrt`, `%`, `floor`, `mul_add` | IEEE 754 fixes their results. | Nothing. |
| Vector code (`rows/simd.rs`) | It is the same Rust compiled three ways, and Rust never fuses or reorders float operations. | Nothing. |
| `upper`, `lower`, `ILIKE` | They took the compiler's Unicode, less a list of the letters added after version 15. A newer Rust would have had letters that the list lacks. | Both letters must be in Unicode 15. All 1,112,063 characters map as before. |
| Tables of time zones, graphemes and character classes | They are compiled in, but `cargo install` without `--locked` could take other versions. | Exact versions are required. |
| Hashes of partitions and classes | XXH3, which is specified. Randomly seeded hashes stay in one process, or travel with their seeds. | Nothing. |
| The choice of a block's encoding | It calls `log2`, but every encoding is lossless. | The lint is waived there. |
| A sum of floats | It depends on the order of rows, and not on the machine. A statement [computes it once](shared-relations.md). | Nothing. |

Only x86 was at hand, so the rows about Arm rest on reading.

## Keeping two builds from disagreeing

A digest of those tables in each worker's hello was weighed. It would also be needed in the refresh's record and in jobs that outlive a restart, which makes three mechanisms beside the versions that do that already.
Instead no build can have other tables, so the protocol version names them, and a test fails if the lock file moves one while that version stays. The protocol is now 17 and the refresh's release 4, so no cluster and no refreshed table mixes old values with new.
Clippy forbids the C library's functions and DataFusion's wrappers in every crate that computes rows.

## The tests

`no_function_takes_its_value_from_the_systems_library` preloads a library whose every function returns 7, so it fails on c19fc0fc on any processor.

The differential test demanded DuckDB's last bit, which depends on the machine that runs the test. For these functions alone it now allows 4 doubles.
Inside another form, their value is first rounded to a `FLOAT`, so that form is still compared exactly. The seeds are unchanged, and `predicate/tests/pinned.rs` pins every bit of 19,998 values of each function.
