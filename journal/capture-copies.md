# Finding copies by a sample that a hash chooses

**Problem.** [The check for doubled mirrors](capture-rule.md) read each window's first 1,000 frames, of one capture. An independent model tester showed six inputs in which packets counted twice in an `exact` result, and one in which 100 packets emptied a window.

**Choice.** Every frame's key is hashed, and a window keeps the keys that begin with enough zero bits to leave at most 1,024. Copies share a key, so a sample has all of them or none, in any capture. The evidence only refuses or degrades. No frame is dropped from an exact result.

| evidence | outcome |
|---|---|
| Twins are a twentieth of the sample, in the capture or in a window that has 50. | The capture is doubled. |
| Eight packets come again with the same ends and fewer hops left, beyond what those with more hops left explain. They have an identification or a sequence number, or come within 1 ms. | The capture is doubled. |
| The capture goes back to windows that were judged, and repeats eight packets within 1 ms. | The capture is doubled. |
| Two switches' files begin with the same 1,000 records and times, or all if they have fewer. Eight of the frames differ. | Refused. |
| Two switches' samples of 16,384 share eight more packets within 0.5 s than further apart. Packets whose identifications recur are tallied apart. With equal hops and no identification, only TCP counts, and only if most of its flow is shared. | Refused. |

In a doubled capture, a window stays exact only if its sample has no twin, has eight packets that came once, and would have shown as many twins as the other windows have. A further reading keeps one frame of each key in the rest, which gives lower bounds.

**A wrong guess** was that a packet with the same ends and payload at two switches must be a copy. Five of six generated scenarios were refused. An application may send a datagram again, so one without an identification is now evidence only if its hops differ. The two scenarios that were tried again passed.

**Clean input.** Of 22 public captures, 19 give the same statuses and counts as before. The other three were degraded and still are. Two doubled ones now count 3 and 15 packets, where they counted none, and one leaves out a frame over the MTU.

**No fix is possible** for these pairs, which are the same bytes:

- A mirror that doubles SYNs without an identification or a sequence number, and a tool that sends each such SYN twice.
- A mirror that doubles a few packets unchanged, and a link that duplicates as few.

[A steady delay](bugs/steady-delay-shows-transit.md) was added later as evidence, for wrong clocks and translation.

## One rule for late, many and rewritten copies

**Problem.** Testers found that copies counted in exact results if they came over 1 ms late with no router between, or if a firewall had shifted their sequence numbers or renamed them. Each earlier fix had added a case to one of two checks, and the steady delay served only two captures.

**Choice.** `ContentSample` matches packets by content, in one capture or between two, and asks one question of a match: does it have a mark that a packet which was only sent again lacks?
The marks are the same identification, lost hops, and TCP data within 1 ms. The last two count only if most matches have one delay. It samples three contents, as no one survives every device: all that routing leaves, that without the identification, and TCP's data.
It replaces `DelayPoll` and its separate case for translation. The passages also say what the device kept, and the lower bounds of a doubled window then keep one frame for each such key, as far away as the delay leads.

| option | why not |
|---|---|
| One key that every device leaves alone | Only TCP's data is that. It misses segments without data, short snap lengths and all other protocols. |
| Run the check for quick twins with a key that lacks the sequence numbers | A flood with random identifications then has twins by chance, in 1.5% of its packets by estimate, against a threshold of 5%. |
| Take the same identification and content as a copy at any delay | A capture that is replayed in a loop has just those bytes, and the third tester's own script is one. So without a router the delay is at most 0.5 s. |
| Delete the check for quick twins and `SharingPoll` too | They find eight copies among thousands, and clear single windows. The new rule needs a twentieth. **So two older rules remain,** where the aim was one. |

**A wrong guess** was that an equal identification needs no test against chance. `AFloodWithVariedHopsIsNoMirror`, whose identifications follow from its sequence numbers, was taken for a mirror. Matches that are too late or have gained hops now vote against.

**Fragments** were all left out of a doubled window, as a router might have cut them from a packet that the capture has too. Now a frame is left out only if an earlier one has the same bytes of its datagram, cut another way.

**Clean input.** The 22 public captures give the same results as before, and one window or more of `demo`, `shapes`, `paper`, `small-hostile` and `small-mixed` stays exact.

**Cost.** `reference` took 0.51 to 0.55 CPU-seconds for a capture of 3 million packets, and 0.43 to 0.52 before, in three alternate runs.

**The first form took clean traffic for copies,** as a new tester showed with six of 15 clean captures: a connection that carries the same data twice, bots that number their SYNs alike, traceroutes, and SYNs that are resent by a longer way.
Equal data that follows on in its stream is now no match, nor is a SYN of another flow, unless each of two captures has it once with one identification, and matches that gain hops vote against all others. The same tester found that a changed TCP window hid copies, so the contents now leave it out.

## Details as built in 0.8.0

### What counts as a copy

A mirror of both sides of a device shows each packet twice at one port. Needlepoint looks for such twins in a sample of up to 1,024 packets from the whole of each window.
If a capture has many, each window is degraded unless its sample shows it to be free of them. There the switch counts only frames that cannot be copies of each other, so its counts are lower bounds.
Capture one side only, or each side as a port of its own. If the twins come from a core port, the switch counts nothing until you set `ports`.

`run`, `up`, `node add` and `reference` compare samples of the switches' captures, and refuse two that have packets in common within half a second.
A switch whose capture has changed compares it again with those of its host when it starts.

If a twentieth of the packets have copies, in one capture or in two, those are found even if a device has changed any two of their addresses, identifications and sequence numbers, and if there are up to 15 of each. SYNs, which the bots of one tool number alike, must keep their addresses and one of the other two.
Packets with the same content count as copies if they have the same identification. They also do if most have the same delay, and either have lost hops or are TCP data that comes again within a millisecond.
A delay of over half a second counts only if a router lies between, as the capture may otherwise be a replay in a loop. When only this check finds a mirror, all its windows are degraded.
If two switches have a TCP segment with the same hop limit and no identification, as in IPv6, it is taken to be resent unless they share most of its connection's segments.
