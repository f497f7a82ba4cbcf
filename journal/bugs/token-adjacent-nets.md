# A token with two adjacent nets could not ask about both as one

**Found by** a model, by reading, as a lead.

**How it showed.** A token with `10.0.2.0/24` and `10.0.3.0/24` got 403 for `syn_flood(10.0.2.0/23)`.

**Cause.** A query's prefix had to lie within one of the token's nets.

**Fix.** The nets are merged first.

**Test.** `RightsTest.ALimitedWriterMayAskAboutAPrefixThatItsNetsFill`.
