package ambush

// What the tests of open bugs may log.
const (
	liarsCounted     = `^\d+ of \d+ peers lie$`
	questionsCounted = `^of \d+ questions, `
)
