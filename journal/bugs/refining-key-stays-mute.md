# A key that stayed `refining` raised no alert

**Found by** the property test `Alerts.TellOfEachKeyThatStaysARowAndOfEachFlood`, in 5 of its first 2,700 seeds.

**How it showed.** A key was a true row for up to four windows, and each result listed it only as `refining`. There was no event. With a switch missing, the same doubt showed only as suspects that were not complete.

**Cause.** The alert without a key passed over such entries, as a pin should settle them.

**Fix.** They count if they meet a key that the previous result left in doubt. The leader remembers those in memory. A takeover's doubt is not among them, as keys then need their pins anew, so after one the alert can take a window longer.

**Cost.** None was seen. In 18,000 results of five `bench/shapes` workloads, no such key was `refining` at all.

**Tests.** That one, and `UnseenTest.AKeyThatNoPinSettlesRaisesOne`.
