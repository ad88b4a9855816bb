# Wanted mail and its lookalikes share a verdict (K319, K321, K323)

**Open.** **Found by** a model that read the manual, and had not written the code. Each test is expected to fail, and its control passes.

| | cause | test | control |
|---|---|---|---|
| K319 | The key of a spam report leaves out what a link or a code says of its reader, so all readers' logins share one. Only codes of digits are then spared. The test has a code with letters, and a link; it has no receipt or newsletter. | `TestReportsOfALoginOfAnyKindSpareTheNext` | `TestReportsOfALoginByDigitsSpareTheNext` |
| K321 | Pyzor's digest leaves out links, addresses and long words, and its client sends nothing else. | `TestAPhishWithAnotherLinkMakesNoHitOfItsOriginal` | `TestAPhishWithOtherWordsMakesNoHitOfItsOriginal` |
| K323 | The fingerprint of a `popular` mark has only words, so clearing it says nothing of links. | `TestClearingAFingerprintLeavesAPhishingCopySpam` | `TestClearingOneMessageLeavesItsPhishingCopySpam` |

K323 also named a clearing that ends when its askers leave, which is among [the limits](../../docs/limits.md#less-than-the-goal). That it can end as the network grows, and that Pyzor's digest of a broken message may differ from ours, are only in [the manual](../../docs/mistakes.md#clearing-a-wrong-listing).
