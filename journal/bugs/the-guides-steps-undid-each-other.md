# The guide's milter steps undid each other, and one printed vote ended the network (R86, R87)

Tests: `authority.txtar` and `exodus.txtar` in `internal/cli/testdata`, for R87. R86 is in the guide alone.

**How they showed.** Four sections each wrote `MILTER_OPTIONS` anew. After "On a Unix socket" and then "Refusing mail", listed mail was delivered unmarked (R86).
`authority vote protocol 4`, as printed, was taken by a program that speaks only 3. Every node then lost its links, and the protocol can never be lowered (R87).

**Fixes.** Each section adds its one option, and a gateway no longer starts to refuse mail unasked. `vote` and `draft` refuse a protocol that the program does not speak.

**Cost.** An authority must upgrade before it votes for a protocol.

**Found by** a tester, who followed the guide with the package and real Postfix.
