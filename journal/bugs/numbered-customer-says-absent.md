# `why` called a customer with a number absent

**Found by** an independent model tester of the clients.

**How it showed.** `query why syn 1042` said `absent`, and `history --key` found nothing, while that customer was flooded.

**Cause.** A part of a key that looked like a number was tried only in columns of numbers, here the limit. The customers were text, as one had a leading zero.

**Fix.** It is tried in columns of text too. An address still is not, or any entry of another address would put it in doubt.

**Test.** `WhyTest.FindsATextOfDigitsBesideAColumnOfNumbers`.
