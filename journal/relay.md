# One judge for every mail server

**The problem.** Known senders, the latest marks and a button that edits the allow list are state. The milter parses strangers' mail, so it runs as a user who can write nothing,
and the page is served by the node. Exim, Rspamd and SpamAssassin needed the same keys and the same exemptions.

| where the state could live | |
|---|---|
| in the milter | It would need a folder and an API of its own, and the node's page would have to call it |
| in both, sharing files | Two writers, of different users |
| **in the node** | The milter sends keys and a few headers in one call, where three keys would have taken three. While the node is down nothing is marked, so nothing needs exempting |

So the milter lost `--allow-list`, and has nothing to reread on SIGHUP. The node now sees subjects. It keeps those of the last 100 marks, in memory, and shows them only on loopback.

**Keys for other filters.** We could have written the recipe again in Lua and Perl, as we did Pyzor's digest. But relays count together only if they agree to the byte, and each would
need DKIM too. Running `tallyfold` for each message costs a process. So the milter process takes messages over HTTP, which all three can speak with nothing installed; Exim by `readsocket`.
Exim shows an ACL only 500 bytes of a body, with its newlines blanked, unless told otherwise. Its test signs a 370 kB message, which is `known` only if every byte came through.

**What a sender writes is hostile twice over.** Two faults were found by reading:

- The button writes the From address into the allow list, where `*` is a wildcard. Spam from `*@bank.example` would have had the operator allow a whole domain. Such an address gets no button.
- The aligned domain goes into our header, and the recipes accept only ASCII there. A spammer signing for `é.his.example` would have turned each answer into `unavailable`. Only a host's name can be aligned now.

A third was found by the test of hostile mail: the MIME library stops at the first stray character in base64, where mail readers skip it. One `!` left a message with no keys. They are now dropped.

## The corpus through Postfix

Twelve nodes, of which four lie, and T is 4. Six have Postfix. Each of the corpus's messages goes to one of the six, in order of arrival, 15 ms apart. The liars bury every key of every spam,
and claim every key of a tenth of the ham. We add signed senders, with texts made from the corpus. One run of `TestTheCorpusThroughPostfixWhileAThirdLie`, in three minutes:

| mail | delivered | marked |
|---|--:|--:|
| the corpus's spam, buried | 1,896 | 7.2% |
| spam that every relay had before, buried | 25 | 100% |
| the same, each copy signed by another domain | 25 | 100% |
| the corpus's ham, left alone | 3,735 | 1.7% |
| the corpus's ham, framed | 415 | 96% |
| framed, and signed by a sender that is not yet known; by a shared domain | 25; 25 | 100%; 100% |
| **framed, and signed by a known sender** | 25 | **0** |
| the same texts and address, unsigned | 25 | 100% |

7% is far below the keys' recall, so we replayed the same deliveries with no network. If a key were listed the instant that four of the six relays had it, 151 spams would be marked;
with a second's delay, 133. The run marked 136. So burying cost nothing that we can see: the limit is that a few mailboxes' mail, dealt out among six relays, seldom reaches four.

64 messages of ham were marked though left alone, and just so many share a key with one that was framed. With no liars the same replay marks 26, or 0.7%.
**Framing works on all mail that has keys and no known sender.** That is why a listing only adds to a score.
