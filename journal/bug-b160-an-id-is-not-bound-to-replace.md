# B160: a repeat with `--replace` is told to pass `--replace`

A model that audited the cluster found it. A job id is not bound to that flag. So a join into an existing Delta or Iceberg table that was refused for lack of it, and is run again with it under the same id, gets the first refusal again. No row is harmed.

It is open. No fix was tried, and only the finder's script shows it.
