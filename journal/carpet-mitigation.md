# One mitigation for a carpet attack

## The problem

With `group_alerts_by = ""`, 16,384 victims in 64 nets gave one alert that named five of them, which the example blocker skipped. Ungrouped, it blocked six nets in 90 s, as each inspection takes 6 to 17 s.

## The alert

| choice | why |
|---|---|
| The prefixes are those of all windows so far. | A list for one window would change whenever a net flickers, and a blocked net may vanish from the rows. |
| Within a net, the prefix is as long as it can be. | It is no more prefixes than the whole /24, and a lone victim's neighbours are spared. |
| Only rows count. | A blocker acts on the list, and a suspect can be false. |
| A group by /24 has none. | Its key says the same, and an attack that moves inside the net would cause updates. |

## The blocker

| option | outcome |
|---|---|
| Inspect the prefix that encloses all | Scattered nets make that the whole network, where the attack may be under a tenth. |
| Inspect one net, and copy its rule | The nets need not get the same kind of traffic. |
| Inspect the set of prefixes as one | Chosen. Nets that join during the inspection borrow its kinds if they have rows in its window, and are then inspected themselves. |

The first sample takes one packet in 64, which is too dense for any flood over 43,000 packets a second. The second try then costs two more windows, and 15 s cannot be met.
`--quick` takes four densities at once. It costs up to four inspections' tuples, so it is not the default.

## Measured

One live switch on a veth pair had windows of 3 s, and 10,000 good packets a second. The attack added 50,000 from port 123 to all 16,384 hosts of 100.70.0.0/18.
Debian's GoBGP had the one rule for that /18, UDP and source port 123 at 9.1 and 9.5 s after the first packet, in two runs on the wall clock. The rule matches none of the good packets, and went when the attack ended.
Both attacks began in the first second of a window. `inspect_test.py` has 64 scattered nets, without a deadline.
