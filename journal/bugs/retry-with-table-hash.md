# A repeated request that names a table by its hash is refused

**Found by** an independent model tester of the clients.

**How it showed.** Once the table was gone, the repeat got 400 and not its first answer.

**Cause.** The request is compiled before its receipt is read.

**Fix.** None has been tried.

**Test.** `ChangesTest.test_a_repeat_that_names_a_table_gets_its_first_answer`.
