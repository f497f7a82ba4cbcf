# The page offered a token what it may not do

**Found by** the independent model tester `page`.

**How it showed.** A read token was offered Edit and Remove. A customer saw red failures under Switches and Editor, and a heading with no zoom tree.

**Cause.** The page did not know its token's rights.

**Fix.** `/v1/status` gives them, and the page leaves those parts out.

**Test.** `test_a_read_token_is_offered_no_change`, which was expected to fail before, and `test_a_customer_is_offered_only_the_views_that_it_may_see`.
