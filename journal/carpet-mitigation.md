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

The figures are to follow.
