# A slow switch that died held up other runs for seconds (fixed)

**Found by** reading [the change for slow links](clogged-links.md).

**Cause.** A slow link gets no pull while it owes an answer. A run goes on without a switch some time after its request was sent, and a request that was held back had no such time.
So the run asked nobody anything more until the switch counted as silent, which takes up to 3.5 s on a slow link. Runs stop asking at 4 s.
The result was still marked and on time, but it lacked much of what the healthy switches held.

**Fix.** A request that waits for a slow link straggles as soon as the link's answer is overdue.

**Test.** `CongestionTest.ARunGoesOnWithoutASlowSwitchThatDiesBeforeItIsAsked`. Before, the node had taken 1,012 tuples by 2.7 s, where the healthy switches held 1,600.

**Wrong guesses.** The longer credits do not break the budget: it held in every second of 300 seeds of `ChangingLinksTest`, in which stalled links come free together and the node restarts.
Its links keep their order and delay only pulls, so it says nothing about slow answers, or a new connection that overtakes an old one.
Nor did an election 5.2 s after the close make a result late while most switches were down, though [a node then drops its runs](returning-node-blames-switches.md). Those had ended by 3.1 s.
