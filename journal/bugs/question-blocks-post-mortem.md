# One customer's question held up all others

**Found by** an independent model tester (guards).

**How it showed.** An operator's question of 0.1 s had no answer after 45 s.

**Cause.** A switch ran each question to its end, in the order of arrival.

**Fix.** Questions take turns of 0.25 s, and the one with the fewest so far goes next.

**Cost.** Each turn reads its files again, and begun questions may hold 384 MB of groups at a switch.

**Test.** `AgentTest.ASmallQuestionOvertakesACostlyOne`.
