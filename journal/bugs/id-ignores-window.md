# A request id that was used again with another `window` got the first answer

**Found by** an independent model tester of the clients, by reading.

**How it showed.** A refusal says to send a request again without `window`. Under the same id, that gave the old refusal, and no error about the id.

**Cause.** The receipt's fingerprint left out `window` and `windows`.

**Fix.** The receipt has a second fingerprint for them. One from an earlier release has none, and is believed as before.

**Test.** `RevisionTest.AnIdCannotBeUsedAgainForOtherWindows`.
