# A question with 4 MB of tables made every switch hold over a gigabyte

**Found by** an independent model tester (guards).

**Cause.** Only the compressed size of a question's tables was limited, and each switch unpacks them whole.

**Fix.** They may take 256 MiB of memory, which the planner knows before it asks anybody. A switch keeps as much from other questions, where it kept 512 MiB. The refusal was a 503, on which clients try again, and is now a 400.
Sending only the columns that a question reads would admit more, but changes the tables' ids, by which switches keep them.

**Test.** `RightsTest.AQuestionsTablesMustFitASwitchsMemory`.
