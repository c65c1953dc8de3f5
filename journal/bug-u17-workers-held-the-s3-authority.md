# U17: every worker that served S3 could pose as any host

**Found by** an independent review by a model, in the manual's own warning. Each such worker had `s3-ca.key`, so whoever took one worker could sign a certificate for any host,
which every reader that trusts `s3-ca.crt` would accept.

**Cause.** One key did two jobs: it signed each endpoint's certificate as that started, and it was the secret behind readers' credentials.

| Option | Verdict |
|---|---|
| Name constraints on the authority | Hosts are not known when it is made, and readers would need a new one for each change. |
| The leader signs what workers ask for | Any node's key could ask for any host, and the coordinators would hold the key instead. |
| Each endpoint signs its own, and readers trust them all | Every reader changes whenever a worker comes or goes. |
| **The operator certifies each endpoint** | Chosen. `keys endpoint` writes one file with a certificate, its key and the secret. |

**Credentials stay valid.** They are HMACs under the authority's key, and HMAC replaces a key of over 64 bytes by its SHA-256. So that digest checks every signature that the key did,
and the key cannot be had from it. Readers change nothing.

A worker with `s3-ca.key` and no such file refuses to start, and says what to run. The exception is a folder that also has `ca.key`, which is the issuer's own, as under `lazyjoin local`.

**Cost.** An upgrade step, and a renewal within 820 days, which needs no restart. Only the worker's log warns of the expiry. A stolen file cannot be revoked but by a new authority.

**Tests.** `a_worker_serves_s3_with_a_certificate_that_can_sign_no_other` in `cases_readers.py`, and `credentials_that_the_whole_key_made_in_an_earlier_release_stay_valid`.
