# Taking back forged listings forgot true ones (J40)

**Found by** a model that attacked the fixes on real processes, and had not written them.

**How it showed.** A version in which one of five members left came late. The listings of the last 3 s before it were later denied, with nothing remembered: 15 of 91.

**Cause.** The fix of J26 drops every note that the leavers may have forged, and fetches the true ones from the head of that moment. No head led to the newest yet.

**Fix.** The listings that were live at a retraction say `memory_unread` until a second fetch, which a current node makes 30 s later.

**Cost.** That fetch. Other mail does not wait for it.

**Test.** `remember.TestATrueListingThatNoHeadCoversYetOutlastsARetraction`.
