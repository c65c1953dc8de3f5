# Stored formats that can grow

## The problem

In format 4 the Raft log and its snapshots were the model's own types in postcard, which has no names. Any new field in a request, a plan or a
summary made every user's log unreadable, so each feature would have needed a migration. Two workarounds had already appeared: a second `Drop` command,
and a reader that turned any error at the end of a snapshot into a default.

The test that should have noticed such changes fed fixed pseudo-random bytes to each decoder, and hashed how far it read. Its bytes were all below 32, so it
never reached 11 of the 43 commands. Moving `RevokeKey` renumbered six stored commands, and the test passed.

## Mirror types, or the model's types under a guard

The usual cure is a second set of types for storage, with conversions both ways. A command or a snapshot reaches 129 types. Their bare definitions, which
format 4 now has as frozen types, take 1,100 lines, and conversions would have taken at least as many. Each new field would be written four times.
Mirrors also do not remove the need for golden bytes, since nothing stops a change to the mirror.

So `Batch` and `Catalog` are stored directly, with names, and tests make every stored name permanent. A new field costs one attribute and a generated
golden line. The price is that a rename in the model needs `#[serde(rename)]`, and that types which are also sent cannot use `skip_serializing_if`.
Manifests keep their own types, since people and other programs read that JSON.

## The encoding

The values are generated, with the sizes of a 64 TB join and random checksums. Each cell has the size, and then the milliseconds to encode and to decode,
as the best of three runs on one core of a machine with twice as much work as cores. Read the times as ratios.

| Value | postcard | MessagePack with names | CBOR (`ciborium`) | Format 5 |
|---|---|---|---|---|
| One accepted segment | 84 B | 321 B | 323 B | 280 B; 0.013, 0.012 |
| A plan of 250,000 splits | 1.2 MB; 2, 4 | 7.3 MB; 8, 14 | 7.3 MB; 11, 51 | 0.6 MB; 15, 39 |
| A ledger of 100,000 segments | 15 MB; 19, 41 | 56 MB; 39, 124 | 56 MB; 81, 318 | 10 MB; 94, 244 |
| Those two, and ten tables of 100,000 files | 65 MB; 113, 158 | 227 MB; 174, 471 | 227 MB; 272, 1,227 | 42 MB; 438, 990 |
| An attached table of a million objects | 158 MB; 55, 223 | 272 MB; 284, 349 | 272 MB; 313, 1,142 | 68 MB; 468, 862 |
| 20 MB of random bytes | 20 MB; 11, 15 | 30 MB; 129, 152 | 38 MB; 187, 430 | 24 MB; 161, 252 |
| Two million random records of four one-byte fields | 8 MB; 6, 5 | 162 MB; 167, 159 | 164 MB; 186, 473 | 11 MB; 236, 460 |

Format 5 is MessagePack with names, in zstd at level 1, read through `serde_ignored`.

- Names alone would have been a regression: the million objects would no longer fit an entry of 255 MiB. Compressed, the large realistic values take 43% to 68% of postcard's size.
- It takes four to nine times postcard's time on those. Snapshots and applied commands were already handled off the quorum's thread, but a proposal was encoded on it. Half a second there is half an election timeout, so that moved too.
- Refusing unknown names adds about half to the decoding of the plan, the ledger and the snapshot. `deny_unknown_fields` would be free, but needs an attribute on every struct, which is easy to forget on the next one.
- The leader limits a command by its size as a message, which is cheap to count. The last two rows show that the stored form can be larger, so above a quarter of the limit the leader counts both.

Protocol Buffers and `minicbor` number their fields, and would be small without compression. They were not tried, since they need mirror types or a number on every field.
JSON has no keys but text, and no bytes.

## Finding every variant

`testing/shapes` is a deserializer that makes values up. It notes each choice that it meets (a variant, an option, an empty or a filled collection) and comes back
for the other ways. So the golden tests, the digests of messages and the test of the migration need no list of samples that someone must keep complete.
`serde-reflection` names types without their generic arguments, so it could not describe `Sides<u32>` and `Sides<String>` in one schema. It was ruled out for that, and not run.

Five changes were made on purpose, one at a time:

| Change | Golden bytes | Migration of format 4 | Digest of messages |
|---|---|---|---|
| Move `RevokeKey` | pass, as order is no longer stored | passes | fails |
| Add a required field | fail | fails | fails |
| Rename a field | fail | fails | fails |
| Add an optional field | fail until a line is added | passes | fails |
| Add a variant | fail until a line is added | passes | fails |

No test notices a field that keeps its name and type and changes its meaning, or two swapped items of one type in a tuple.

## Migrating format 4

Format 4's frozen types have format 5's names. So the migration decodes postcard into them and encodes them again, and has no conversions.
The snapshot and each entry are rewritten in place, in one redb transaction. Reading old entries lazily would have needed no write at all, but a coordinator can
lend its log to another, which does not know the lender's stamp.

Coordinators with different snapshot points cannot disagree afterwards. An epoch of the quorum ends with its processes, and the next begins from one
coordinator's replayed state, which the others install as a snapshot.

Neither release wrote `DropWithoutToken` in format 4, or a snapshot of format 4 that ends early, so both are gone. 7819989 wrote format 3, which is translated separately.

## What was nearly missed

- **Digests of postcard are stored too.** An old job's request is abridged to a hash of its postcard bytes, and the catalog keeps a sum of requests' sizes. A new field
  would have changed both, so a repeated `--job-id` would have been refused, and the sum would have drifted. `abridged.rs` now spells out format 4's layout, and fails to compile when a field is added.
- **`serde_ignored` cannot read a map whose keys are structs or tuples.** The ledger's segments and the forgotten names are such maps. The first run of the golden test
  showed it, and they are stored as lists of pairs.
- **Manifests could be half read.** Unknown fields were skipped, an unknown rule for copies was read as none, and an unknown variant was reported as damage.
- **Compression weakened three tests of the quorum**, whose large values were one repeated byte. They now use noise.
