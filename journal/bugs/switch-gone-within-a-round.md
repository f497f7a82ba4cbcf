# A switch that went within a round crashed `answers_fuzz`

Fixed. That fuzzer found it after about 50 minutes with a growing corpus. No node runs this code, which drives queries for tests and benchmarks.

The fuzzer's switches stop answering after 30 answers. `RunLocally` looked whether a switch was there before a round, and `AnswerLocally` relied on that for each of its asks. If the 30th answer was not the switch's last of the round, it called through a null pointer.

`AnswerLocally` now leaves such an ask unanswered. The fuzzer is unchanged. `AnswerLocally.ASwitchThatHasGoneGivesNoSections` crashed before the fix.
