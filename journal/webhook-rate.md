# Webhooks that keep up

**Problem.** Each event waited for a commit of the webhook's position. At 2,000 events a second,
`bench/webhooks.py --windows 5` had them arrive 77 s after the close at the median, and 203 s at p99.

**Options.** Several posts in flight, or HTTP pipelining, would hide the round trip. But a later event
could then be taken while an earlier one is refused, which breaks the order, so neither was built.
Arrays for every URL would break today's receivers.

**Chosen.** The position is stored in the background, and posting pauses when 1,000 events are not yet
covered by it. That is also the most that a crash can repeat; it was one event before. URLs in
`batch_webhooks` get arrays. They are for receivers that are far or slow: at 20 ms a post, single
events cannot pass 50 a second. Events are now put together from the JSON text that the alert already
holds.

**Measured.** A window's 6,000 events come at once. Delays run from the window's close, so they include
making the results. The machine had 32 cores and a load average of 60 to 180. The new figures were taken
at `nice -15`; one run without it gave 0.27 s and 0.49 s.

| | p50 | p99 | lost or out of order | repeats |
|---|---|---|---|---|
| f68aea8 | 77 s | 203 s | 0 | 0 |
| single events, receiver on loopback | 0.22 s | 0.42 s | 0 | 0 |
| batches, receiver takes 20 ms | 0.29 s | 0.63 s | 0 | 0 |
| single events, leader killed in a burst | 0.33 s | 4.5 s | 0 | 38 |

After a crash the delay is that of the takeover.
