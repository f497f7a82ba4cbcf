# The page hid a shared alert's victims, and had three smaller faults

**Found by** the independent model tester `page`.

**How it showed.** A victim past the 1,000 alerts matched no attack. Charts changed their order, their axes were tiny on a phone, and a time in the future became the present without a word.

**Cause.** Events did not say where those victims were. Charts came in the order in which their columns were first met, and shrank with the page.

**Fix.** The page's filter and `history --key` go by `shared_by`. Charts are sorted by name and scroll sideways, and a future time gets a warning.

**Test.** Three in `web_doubt_test.py`, and `KeyFilterTest.AnAlertThatTheKeyMayShareIsKept`. `web_places_test.py` covers the three cases that the tester left untried, and found no fault.
