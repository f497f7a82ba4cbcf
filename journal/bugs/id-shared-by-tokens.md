# A token got the answer to another token's request

**Found by** a model, by reading, as a lead.

**How it showed.** One customer removed its query `web` under the id `ticket-1`. Another then added a query of that name, and removed it under the same id. The answer said `removed`, but the query ran on. It takes ids that clients choose, and two requests that read the same. With different contents, the second was already refused.

**Cause.** A receipt's fingerprints covered the request, but not who sent it, though that decides what a removal or a pruning does.

**Fix.** The receipt names its token, by a hash of its name and label, and another token's request is refused with 400. A receipt of an earlier release names none, and is believed as before. A planner of that release ignores the name.

Ids of its own for each token would spare that refusal. They were not chosen, as an old planner would not find the receipt in an upgrade, and would make a retried change twice.

**Test.** `RevisionTest.AnIdDoesNotGiveOneTokenTheAnswerOfAnother`.
