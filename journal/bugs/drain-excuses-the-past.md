# A drain made earlier answers falsely exact

A switch carried a flood at 10:00, died, and was drained at 12:00. A question about 10:00 left its packets out and was `exact`, and `query test` called the window quiet.
A plan sets a running drain's first window to 0, as it never looks further back. The question took that 0 at its word. Its test had written the drain by hand, and so never saw a 0.

| option | verdict |
|---|---|
| Plans keep each drain's true beginning, and those that are over. | It would excuse the most windows, but changes what 0.7.0's nodes must read, and the list would grow without end. |
| A drain never excuses a gap. | A dead, drained switch would degrade every ranking of coming windows. |
| A drain that has 0 counts from the latest plan's first window. | Chosen. Earlier windows name the switch as missing, and have suspects. |

Three more of the kind were fixed with it:

- A long window or a total was excused if its first and last windows were drained, even by two drains with service in between.
- A question about coming windows kept the members and drains of the time when it was asked, so it left out a switch that joined. Each of its pages now waits for the latest plan, and the question ends if that differs. The client then asks for the rest.
- `query test` ignored `drained`. Such a window without rows is now undecided.

A switch that was removed or renamed was already missing from its own windows, unless it had been drained first.
