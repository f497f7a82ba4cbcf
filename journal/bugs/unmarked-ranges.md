# Ranges under unusual headings matched one address each

## The problem

Two columns were read as a range only if their headings came down to `first,last` or `start,end`. With `begin,end`, `from,to`, `first,who,last` or `by last`, the key was a single host and the other end was text. A query on `192.0.2.1,192.0.2.9` gave one row where nine were due, as `exact`, and `query check` was silent. An independent test found it. The older check for networks without lengths caught only ranges that are aligned.

## Options

| option | why not, or why |
|---|---|
| Add more headings to the list that is read | Any other language or word is still wrong in silence. `from,to` may also be a NAT's pairs. |
| Read as a range whatever looks like one | `10.0.1.5,10.0.1.254` may be a host and its gateway, and would then match 250 addresses. |
| Warn | The answer is still wrong. |
| **Refuse what may be ranges, and say how to mark either meaning** | Chosen. A wrong guess costs an edit, and never an answer. |

## The rule

`src/query/unmarked_ranges.cc` compares each key with each other column, in the rows where the key is an address without a length.

- Headings that are opposites (`HostMin,HostMax`), or a start beside a size, are enough for a refusal.
- A heading that names another host (`gateway`, `next_hop`, `outside`), or the key `host`, is enough to accept it.
- Otherwise the cells decide. They are ranges if two in three spans have the key at the same end, lie in one /8 or run to the end of one, and do not cross the span before. Shared gateways and one-to-one pools cross. Under `from,to`, crossing is no excuse.

Demanding that all spans be disjoint would have been simpler, but public lists nest and overlap, and one reversed row would have hidden a whole table.

The first version took any length as the mark of a host. But `start,end` with `/32` on both, or with two /24s, is plainly a range too, so that is refused.

## What was tried

Ten ways to write a range in one cell (`192.0.2.1-9`, `192.0.2.*`, `to`, an en dash and others) and addresses as integers were already refused, as such a key cannot match an address. `query check` of 1.9 million hosts with a second address took 3.1 and 3.3 s of CPU time, against 3.0 s before, on a busy machine.

## What is left

Under headings that say nothing, ranges that mostly cross each other or a /8's border are still read as hosts. So is an address beside a size.
