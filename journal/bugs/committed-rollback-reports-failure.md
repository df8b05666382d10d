# A committed rollout change exited 1

**Found by.** An independent tester (a model), in the part "history".

**How it showed.** The tester read it in the code, and a test reproduced it. If the status request after a change failed, so did the command, and a
repeated `rollout rollback` went back twice.

**Cause.** Both requests shared one exit code.

**Fix.** The command exits 0, and reports the committed sequence and the error on standard error.

**Cost.** Standard output is empty in that case, also with `--json`.

**Test.** `TestCommittedRollbackSucceedsWithoutItsStatus`.
