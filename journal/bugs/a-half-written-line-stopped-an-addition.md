# A line that was being appended stopped an addition to the allow list (K30)

**Showed.** On busy cores `TestAnAdditionLosesNoLineThatIsAppendedMeanwhile` failed in one run of thirty: the node refused a good entry with "mend allow.txt first", naming a line that was in order.

**Cause.** Linux shows a reader another program's append a page at a time. The node read the operator's line as far as `signer`. Had the page ended later, part of a name would have been in force until the next look at the file.

**Fix.** If the file's last line has no end, the node appends one, and reads again. That append waits for the other. It replaces the rule that put a newline before the entry.

**Test.** `TestAnAdditionTakesNoHalfWrittenLineForAMistake`, in `internal/mail/allow`.

**Cost.** Such a meeting leaves an empty line. A file with a bad line gets its last newline even though the entry is refused.

**Found by** running the tests over and over on busy cores.
