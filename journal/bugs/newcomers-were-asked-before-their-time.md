# Past listings were asked of members whose version had not begun (D79)

**How it showed.** By reading, and then in a test. A returned node drew its witnesses from the latest roster. Newcomers that still followed, and members whose new key was not yet in use, counted as unheard. If they were most of it, unlisted mail was `stale` until that version began.

**Cause.** The draw used the latest version, and not the one in force.

**Fix.** It uses the one in force. A member that does not answer is also tried at its next address and key, if it has those.

**Test.** `TestNewcomersAreNoWitnessesBeforeTheirTime`, in `internal/node`. It does not cover the second try.

**Cost.** None known.

**Found by** a review of the fix for N17.
