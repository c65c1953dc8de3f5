# B160: a repeat with `--replace` is told to pass `--replace`

A model that audited the cluster found it. A job id is not bound to that flag. So a join into an existing Delta or Iceberg table that was refused for lack of it, and is run again with it under the same id, gets the first refusal again. No row is harmed.

It is open. By reading, `JobRequest::has_arguments_of` leaves that flag out. No fix was tried. `a_repeat_with_replace_is_not_told_to_pass_replace` is expected to fail.
