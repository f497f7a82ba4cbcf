# Any read token got the payloads that `inspect` had sampled

**Found by** a model that read the manual.

**How it showed.** The token of a metrics server could read them from the history, and they were copied to PostgreSQL.

**Cause.** The sample is stored and delivered as any other result.

**Fix.** The one check that decides who sees a line now keeps these from tokens that may not write, and so may not inspect. PostgreSQL does not get them. They stay in the history, as evidence of the attack, and a backup needs the key that could sample them anew.

**Test.** `RightsTest.OnlyThoseWhoMayInspectGetItsPayloads` tries every route. It replaces an expected failure whose result lacked the label of a real inspection. `PostgresRights.AnInspectionsPayloadsStayOut`.
