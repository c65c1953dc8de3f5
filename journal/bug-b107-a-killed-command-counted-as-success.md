# B107: `hosted coordinator -- COMMAND` exited with 0 for a command that it had killed

**Found by** a model that tested the operator's tools, with `echo $secret | lazyjoin hosted coordinator ... -- COMMAND`.

**Cause.** The end of stdin stops the node, and the supervisor took the missing exit status to mean that there was no command.

**Fix.** It exits with 3, and advises `--secret-file`. The code is not 1, because the command may have published its result before it was killed.

**Test.** `a_command_that_the_end_of_stdin_cuts_short_is_no_success` in `hosted.rs`.
