# On SeaweedFS, one cut connection left an empty manifest, log entry or data file

**Found by** a model that tested tables in stores. It ended one connection after the headers of a PUT. SeaweedFS 4.48 stored an empty object, and the table became unreadable.
With a manifest or a repaired data file, the join exited with 0.

**Cause.** SeaweedFS stores such a request unless it has a checksum, and we sent checksums only to Amazon's own endpoints. Only `put_once` allowed for an empty object, and its own repair could be cut too.

**Options.**

- Give every write a condition, and repair what is empty. A condition does not stop a cut first write, so readers would meet the empty log entry, and a killed job would leave it there. Nor can a job tell whose an empty entry is.
- Add `Content-MD5`, which older servers know. That hashes every byte a second time.
- Send the SHA-256 that the signature has already computed. The server then refuses the cut request, and no empty object ever exists. We built this.

**Fix.** Every write to S3 carries `x-amz-checksum-sha256`. `BadDigest` and `IncompleteBody` are now faults that are tried again, since a gateway may pass on the answer to a cut request.
With SSE-C the library cannot complete an upload that has checksums, so only there uploads in parts go through a second client with none.
To see whether that is safe, we cut parts and completions on SeaweedFS, both before and after their retries. All four cases gave a whole table, with checksums and without.

`put_once` keeps its condition, for servers that ignore checksums. `AWS_CHECKSUM_ALGORITHM=none` is for one that refuses them.
Azure, Google's store, HDFS and shared folders have clients of their own, which did not change. SSE-C and versitygw were not run.

**Cost.** One header. With unsigned payloads, each byte is now hashed once.

**Test.** `a_write_that_is_cut_after_its_headers_leaves_no_empty_object` in `cli/tests/binary/commit_safety.rs`. It has moto treat the first write of every object as SeaweedFS treats a cut one.

**A test that had become weaker.** A model that checked this fix saw that the unit test in `stores/s3.rs` had lost its case for a customer's key. A new one looks at both clients that `connect` builds.
