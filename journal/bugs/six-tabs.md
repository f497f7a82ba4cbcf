# Six tabs of the page froze each other

**Found by** the `t-clients` tester, an independent model (`six_tabs_freeze`).

**It showed** as "the planner does not answer" in every tab.

**Cause.** Each tab kept its stream of alerts open, also while hidden, and a browser opens at most six connections to a host.

**Fix.** A tab closes its stream while it is hidden, and resumes it by its last id. Six windows that are all visible still need two planners' addresses.

**Test.** `test_hidden_tabs_leave_the_browser_its_connections` in `web_test.py`.
