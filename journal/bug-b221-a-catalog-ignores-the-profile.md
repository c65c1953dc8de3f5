# B221: a catalog was asked as the machine's role although `AWS_PROFILE` named another

**Found by** a model that compared the code with the manual. With a profile for `eu-west-1`, S3 was asked as that profile, and the catalog as the machine's role in `us-east-1`. A commit could thus be made with rights that the user had not chosen.

**The cause.** Signing built its own client from the variables, and the library does not read profiles. It also ignored `AWS_DEFAULT_REGION`, and sent the variables' session token with the catalog's own `client.access-key-id`.

| Option | Verdict |
|---|---|
| Read the profile in the signer too | It would be a second copy of the order of credentials, and the first had drifted already. |
| Take the client of the warehouse's bucket | It may have the catalog's `s3.*` keys, which are for another service. |
| **One function finds the credentials and region for both** | Chosen (`stores/s3.rs`). The catalog's `client.*` properties are laid over the variables first, by the rule that `s3.*` already had. |

**The cost.** A profile's `credential_process` runs once for each connection to the catalog. A machine with a default profile in `~/.aws` now signs as that profile, as Amazon's tools do.

**The test** is `a_catalog_is_asked_with_the_credentials_and_in_the_region_that_the_user_chose`, with a catalog and a metadata service on loopback. Before the fix its first case was signed by the machine.
