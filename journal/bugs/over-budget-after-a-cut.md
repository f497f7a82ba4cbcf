# A stream node took a tenth more than its share after a cut (open)

**Found by** repeating the wall-clock tests. `test_promises_hold` failed in one of four runs, while builds overloaded the machine.

**How it showed.** A stream node had been cut off for 6.6 s in a surge. Within 3 s of the repair, it took in 2,197 tuples in one second, where its share is 2,000. No result was wrong or late.

**Cause.** It is not traced. A grant is freed when its life ends, on the assumption that no answer can come any more. By reading, an answer that TCP has held through the cut can still come then, on top of new grants.

**Fix.** None was tried, for lack of time. The test is unchanged.
