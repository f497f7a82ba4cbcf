# A command sent its token to whoever had taken a dead planner's port

**Found by** a model that read the code.

**How it showed.** With `--api`, another local user who listened on the port got the token and the queries.

**Cause.** Only `--dir` said whose the port should be.

**Fix.** Without TLS, a command talks only to a port of its own user, of root, or of the owner of the cluster file or the token's file.

**Cost.** To call another user's local cluster with `--api`, even root needs `--token-file`, and that file must be that user's. `NEEDLEPOINT_TOKEN` is not enough.
Other clients, such as `curl`, check nothing.

**Test.** `ServerTest.AClientThatIsGivenOnlyAnAddressTellsAnotherUserThereNothing`.
