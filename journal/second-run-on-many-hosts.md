# The main job at full size again: storm, slow switches, a surge and 1,000 switches

## The question

[The last run](storm-on-many-hosts.md) was 66.7% exact, because hosts that lost CPU to other tenants could not carry 83 ns a packet.
Since then a switch wakes fewer workers and takes less for a packet, rounds are fewer, commits are cheaper, and alerts start before the close.
Is the storm now exact on the same number of shared hosts, and what does a result wait for next? How soon are victims reported from 80 ms away? Do a surge and 1,000 switches hold in real time?
One machine cannot carry these packets, so it cannot tell.
