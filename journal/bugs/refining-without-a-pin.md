# A key stays `refining` though no pin is left for it

Fixed. **Found by** `faults run crowded`: four keys of one late query were `refining` in three windows running, where the manual promises a pin within two.
The query counted a flooded customer's distinct sources, and had 20 to 24 keys in doubt in each window. The bounds were right.

**Cause,** read from the code and not from that run's plan. A late query gives back nearly all of its pins, and a run asks for pins only for its largest keys. But every key without a pin was called `refining`.
Such runs used to be throttled, which hid the reason. They finish more often now.

**The fix.** A key is `refining` only if its part of the pins has room for all the keys in doubt, and it is among the largest. The others are `overflow`, as registers ran out.
A first try looked only at the pins that the run asks for. The reason then depended on how a view had been listed, and parts each counted on all the pins.

**Test.** `Answers.AKeyThatWillGetNoPinIsNeverRefining`.
