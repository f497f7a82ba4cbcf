# A new token was refused by another planner

**Found by** an independent model tester of the clients.

**How it showed.** A token that was used at a second planner as soon as the first had made it got 401.

**Cause.** A planner judged unknown tokens by its copy, which follows the store a moment later.

**Fix.** Before it refuses a named token, a planner reads the head of the log of changes, and all tokens if that has moved. One reading serves all who wait. To wait a fixed time would have been shorter, and wrong on a slow store.

**Test.** `ServerTest.ANewTokenWorksAtAPlannerWhoseCopyLags`.
