package sim

// What the tests of open bugs may say. None of these covers a false listing, a lost or doubled report, or an epoch that goes back.
const (
	onlyLate     = `\{Listed:\d+ Count:\d+ NotListed:0 Saved:0 Once:0 Epoch:0 Stale:\d+\}`
	lateOrStale  = `^\{(listed|stale) `
	casesCounted = `^\d+ (heals$|items (fell due;|that|with))`
)
