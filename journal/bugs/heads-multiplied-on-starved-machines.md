# Heads multiplied on starved machines (L110)

**How it showed.** Under `siege`, 42 real nodes on one core certified 149 heads in 40 s, where 20 are due, and three updates with entries. Each head costs every peer a signature and a pairing.

**Cause.** A ballot took seconds, but a rank waited at most 250 ms longer than the one before, and left an earlier proposal at most a second. So many ranks proposed, and each added a bare head to its firm one.

**Fix.** For a pressed witness both limits are four times as long, and a bare head is due up to 2 s later. The same run then had 40 heads, and twelve such updates. On two cores it had 32 heads, for 54.

**Cost.** Where all are pressed, a lying first rank delays a head for longer.
