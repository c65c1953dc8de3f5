# B189: a statement read a URL at the version of an attached name

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A Delta or Iceberg table of 1,000 rows was attached as `yesterday`, and 500 rows were appended.
`FROM yesterday FULL JOIN 'URL'` gave 1,000 rows. The other order, and `join`, gave 1,500.

**Cause.** So that two spellings of one table see one version, `Compilation::attach_for` pins each listing to the statement's first input
with the same origin. That could be a table of the cluster, whose version is as old as its attach.

**Fix.** Only the URLs and folders that the statement itself has listed count, as in `join`. Moving the name to the new version
would also give one answer for both orders, but a user could then never compare an attached version with the current one. It costs nothing.

**Test.** `a_url_is_not_read_at_the_version_of_a_name_that_was_attached_earlier`.
