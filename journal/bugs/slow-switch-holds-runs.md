# A slow switch that died held up other runs for seconds (fixed)

**Found by** reading [the change for slow links](clogged-links.md).

**Cause.** A slow link gets no pull while it owes an answer. A run goes on without a switch some time after its request was sent, and a request that was held back had no such time.
So the run asked nobody anything more until the switch counted as silent, which takes up to 3.5 s on a slow link. Runs stop asking at 4 s.
The result was still marked and on time, but it lacked much of what the healthy switches held.

**Fix.** A request that waits for a slow link straggles as soon as the link's answer is overdue.

**Test.** `CongestionTest.ARunGoesOnWithoutASlowSwitchThatDiesBeforeItIsAsked`. Before, the node had taken 1,012 tuples by 2.7 s, where the healthy switches held 1,600.

**Also tried.** The budget held in every second of 600 scripted runs in which stalled links came free together and the node restarted. But 320 of them were repeated, and also passed, when the node
released its longer credits 1.5 s too soon, so they prove little and were not kept. By reading, each credit stays booked for as long as its pull lives.
An election 5.2 s after the close made no result late while most switches were down, though [a node then drops its runs](returning-node-blames-switches.md). Those had ended by 3.1 s.
