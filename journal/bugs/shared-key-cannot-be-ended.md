# A stolen shared key could be ended only with an outage

**Found by** a model that read the manual and the code. The manual's remedy was a new authority in an empty folder. Hosts with the old and the new one refuse each other, and both API tokens changed.

**How it showed.** I tried a change in three stages: trust both authorities, swap the keys, and drop the old one. It ran on real processes on one machine: three `host`s with an etcd member,
a planner and a stream node each, and one with two switches. The nodes and etcd already took a `ca.pem` with two certificates. Two things failed.

- A switch that once had a key revoked could not swap its key. It was missing from all 36 windows after the old authority was dropped, and its old process still took the stolen key.
- `certs` refused a folder that trusted both. `node revoke` has the same code, so it would have left a switch with no key.

**Cause.** The store names one good key for such a switch, but during the change it needs two. And `certs` read only the first certificate in `ca.pem`.

**Fix.** Under a new authority, a switch's certificate names the fingerprint of the key that it succeeds, and nodes go by that. Only an authority can sign such a claim, and `node revoke` ends both keys.
`certs` picks the authority whose key it has, and keeps the other if it rewrites the file. The manual has the steps.

| other options | against |
|---|---|
| Certify the switches' old keys again | The thief may have those too, and a switch shows its certificate to any caller. |
| A good key for each authority in the store | It changes a stored record, and `certs` would need the store. |

**After the fix,** the same run took 50 s, and all 18 windows were exact. A named token still worked, and `status` with the old key reached none of the 11 nodes.

**Tests.** `test_a_change_of_authority_ends_the_old_key_and_keeps_the_rest` in tests/certs_test.py tries the old key at every node, and at etcd's client, peer and guard ports. It failed before the fix.
`CredentialsTest.OnlyARevocationChangesTheFingerprintThatASwitchGoesBy` and the test after it cover `certs`.

## Left open

Until it is ended, the shared key can act as any node: `test_KnownBug_a_stream_nodes_key_cannot_act_as_a_switch`. I did not try a key for each role. It would gain little without rights
for each role in etcd, which is a new feature, and a stream node's key must be able to write results anyway. Ending the key takes three restarts of each host, and does not undo what the thief stored.
Nodes of the last release do not know a successor's claim, so the manual says to upgrade first.
