# The page said "Failed" of a change that was made

**Found by.** An independent model tester, who tried the page in Chromium.

**How it showed.** Its reply was lost.

**Cause.** The page sent no request id, so it could not ask again.

**Fix.** It tries three times under one id, and then says that the change is not confirmed.

**Test.** `test_a_change_whose_reply_is_lost_is_made_once_and_shown_as_made` in `web_test.py`.
