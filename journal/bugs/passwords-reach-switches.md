# Outputs' passwords went to every switch's host

**Found by** a model that read the manual.

**How it showed.** Whoever took a tap at any site could read the URLs of the webhooks and the database.

**Cause.** There was one cluster file for all hosts, though only planners read the outputs.

**Fix.** `init` writes a second file without them, which the manual gives to switches' hosts. To move the URLs among the credentials would have let a planner that lacked the file run without its outputs.

**Test.** `test_switches_run_on_a_file_without_the_outputs_passwords`.
