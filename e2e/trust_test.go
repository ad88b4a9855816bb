package e2e

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

const (
	watches = "Subject: Sale\n\nEvery watch in our warehouse is yours for a tenth of its price, with free delivery until Friday.\n" +
		"Order today and we will send another one free, with a leather strap of your choice and a handsome wooden box.\n"
	cruises = "Subject: Sail\n\nSeven sunny islands await you aboard the newest ship of our fleet, where children travel for nothing.\n" +
		"Cabins with balconies are going quickly, so reserve yours before the summer season has been sold out entirely.\n"
)

// foundingCommands returns those of the guide, in its order.
func foundingCommands(t *testing.T) (commands []string) {
	guide, err := os.ReadFile("../docs/founding.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(guide), "\n## The commands\n")
	section, _, _ = strings.Cut(section, "\n#")
	for _, match := range regexp.MustCompile(`(?m)^    (.+)$`).FindAllStringSubmatch(section, -1) {
		commands = append(commands, match[1])
	}
	if len(commands) != 5 {
		t.Fatalf("the guide should have five commands, of which each founder gives four; it has %q", commands)
	}
	return commands
}

// foundByTheGuide changes only the guide's addresses and the epoch's length. Only public files pass between the sites.
func foundByTheGuide(t *testing.T, founders []*site) {
	commands, first := foundingCommands(t), founders[0]
	keygen, initialise, review, serve, join := commands[0], commands[1], commands[2], commands[3], commands[4]
	for i, s := range founders {
		s.give(strings.NewReplacer("mx.example.org:7400", s.address(linkPort), "mx.example.org:7500", s.address(authorityPort)).Replace(keygen), "")
		s.give(fmt.Sprintf("mkdir -p %s/cards && cp node/founder.json %[1]s/cards/%d.json", first.dir, i), "")
	}
	charter := first.give(initialise+" --epoch 10s", `(?s)sources of stamps: 0.*trusted alone: none.*4 claims make an item popular, and 2 may lie`)
	for _, s := range founders[1:] {
		s.give("cp -r "+first.dir+"/network .", "")
		s.give(review, "^"+regexp.QuoteMeta(charter)+"$")
	}
	for _, s := range founders {
		s.start("authority", serve)
	}
	words := strings.Fields(charter)
	for _, s := range founders {
		s.awaitOutput("ls authority/rosters", `1\.roster`)
		s.start("node", strings.Replace(join, "LINK", words[len(words)-1], 1)+" --api "+s.address(apiPort))
	}
	for _, s := range founders {
		s.give("tallyfold status --wait 2m --api "+s.address(apiPort), "current")
		s.startMilter("")
	}
}

// admit returns at the time from which join has told the last of some sites that it counts.
func admit(givers, joiners []*site) {
	for i, s := range joiners {
		invitation := strings.TrimSpace(givers[i].give("tallyfold authority invite", "^tallyfold:"))
		s.start("node", fmt.Sprintf("tallyfold join --address %s --api %s %s", s.address(linkPort), s.address(apiPort), invitation))
	}
	for _, s := range joiners {
		s.awaitOutput("tallyfold status --dir node", `Mail: +NOT COUNTED`)
		s.awaitOutput("tallyfold doctor --dir node", `mail is not counted`)
	}
	for _, s := range joiners {
		from, err := time.Parse(time.RFC3339, s.awaitOutput("cat node.log", `It counts from epoch \d+, at (\S+)\.`)[1])
		s.must(err)
		s.startMilter("")
		defer func() { time.Sleep(time.Until(from)) }()
	}
}

// follow starts a follower of a member, with its DNS and Pyzor ports open.
func (s *site) follow(member *site) {
	line := member.awaitOutput("tallyfold status --dir node", `tallyfold follow \S+`)[0]
	stop := s.start("node", line+" --dir node --api "+s.address(apiPort))
	s.awaitOutput("tallyfold status --dir node", "current")
	stop()
	settings := fmt.Sprintf("follower = true\napi = '%s'\n[dns]\nlisten = '%s'\n[pyzor]\nlisten = '%s'\n",
		s.address(apiPort), s.address(dnsPort), s.address(pyzorPort))
	s.must(os.WriteFile(s.dir+"/node/node.toml", []byte(settings), 0o600))
	s.start("node", "tallyfold run --dir node")
	s.awaitOutput("tallyfold status --dir node", "current")
	s.startMilter("")
}

// shows waits for a listing, and checks that every interface of the node gives it one status.
func (s *site) shows(key, status string, count int, cursor string) {
	s.t.Helper()
	s.awaitOutput("tallyfold check --dir node "+key, fmt.Sprintf(`%s +%s: %d holders`, key, status, count))
	s.give("tallyfold popular --dir node", fmt.Sprintf(`%s +claim +%d +\d+ +%s`, key, count, status))
	s.give("tallyfold explain --dir node --out certificate.json "+key, `Status: +`+status)
	s.give("tallyfold verify --dir node certificate.json", fmt.Sprintf(`^Valid: .* %d holders \((only )?%s`, count, status))
	changes, err := s.api().Changes(s.t.Context(), cursor, 0)
	s.must(err)
	if !slices.ContainsFunc(changes.Items, func(e client.Entry) bool { return e.Fingerprint == key && e.Count == count && e.Status == status }) {
		s.t.Errorf("no change makes %s %s: %+v", key, status, changes)
	}
}

func (s *site) cursor() string {
	changes, err := s.api().Changes(s.t.Context(), "", 0)
	s.must(err)
	return changes.Cursor
}

// receive gives each of some sites one copy of a message.
func receive(message string, sites ...*site) {
	for _, s := range sites {
		s.scan(message)
	}
}

func TestSevenOperatorsWhoTrustNobody(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 27 programs for two minutes")
	}
	sites := newSites(t, 10)
	founders, joiners, follower := sites[:7], sites[7:9], sites[9]
	foundByTheGuide(t, founders)

	// Two of seven may lie, so four claims are popular.
	early := newMessage("early").fingerprint
	for _, s := range founders[:4] {
		s.give("tallyfold observe --dir node "+early, "accepted")
	}
	founders[6].awaitOutput("tallyfold check --dir node "+early, ` popular: 4 holders by claim`)

	// Three of nine may lie, so four are only reported. Two of them are the joiners', from the moment that they were promised.
	follower.follow(founders[0])
	spam, framed := follower.keyOf(watches), follower.keyOf(cruises)
	admit(founders, joiners)
	cursors := map[*site]string{founders[0]: founders[0].cursor(), follower: follower.cursor()}
	receive(watches, sites[5:9]...)
	receive(cruises, sites[5:9]...)
	for s, cursor := range cursors {
		s.shows(spam, client.Reported, 4, cursor)
	}
	receive(watches, founders[4])
	fifth := time.Now()
	follower.await(`^popular; score=3; .*count=5`, func() string { return follower.scan(watches) })
	t.Logf("the follower said popular %v after the fifth copy", time.Since(fifth).Round(time.Millisecond))
	for s, cursor := range cursors {
		s.shows(spam, client.Popular, 5, cursor)
	}
	follower.await(`^reported; score=1; .*count=4`, func() string { return follower.scan(cruises) })
	follower.await(`^NXDOMAIN Count: 0 127.0.0.2 Count: 5$`, func() string { return follower.ports(framed) + " " + follower.ports(spam) })
	for _, s := range joiners {
		if status := s.give("tallyfold status --dir node", `Claims: +5 make`); strings.Contains(status, "NOT COUNTED") {
			t.Errorf("a joiner's mail has counted, and it says:\n%s", status)
		}
	}

	// The memory keeps them apart.
	follower.await(`^remembered; score=2; `, func() string { return follower.scan(watches) })
	follower.await(`^reported; score=1; .*age_s=`, func() string { return follower.scan(cruises) })
	follower.await(`^NXDOMAIN Count: 0 127.0.0.3 Count: 1$`, func() string { return follower.ports(framed) + " " + follower.ports(spam) })

	// Nor do a few claims hide that a message was popular. They count with the window's five.
	receive(watches, founders[:4]...)
	follower.awaitOutput("tallyfold check --dir node "+spam, ` popular: 9 holders by claim`)
}

func TestOneGatewayListsNothing(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 6)
	first, other, unstamped := sites[0], sites[4], sites[5]
	first.give(fmt.Sprint("tallyfold init --out trial --local 6 --schemes stamp --epoch 1m --port ", first.firstPort), "needs 2 of the 3 sources")
	for i, s := range sites {
		s.give(fmt.Sprintf("mv %s/trial/node-%04d node", first.dir, i), "")
		s.start("node", "tallyfold run --dir node")
	}
	for _, s := range sites {
		s.give("tallyfold status --dir node --wait 2m", "NOT COUNTED: this network counts only stamped mail")
	}
	for _, s := range sites[:4] {
		s.startMilter("--source " + first.dir + "/trial/source")
	}
	other.startMilter("--source " + first.dir + "/trial/source-1")
	unstamped.startMilter("")

	spam, framed := first.keyOf(watches), first.keyOf(cruises)
	receive(cruises, sites[:4]...)
	first.await(`^\[0 1 2 3\]`, func() string {
		tally, err := first.api().Tally(t.Context(), framed, "", 0)
		return fmt.Sprint(tally.Holders, err)
	})
	receive(watches, sites[1:]...)
	first.awaitOutput("tallyfold check --dir node "+spam, ` popular: 4 holders by stamp`)
	first.give("tallyfold check --dir node "+framed, "not popular by stamp")
	first.give("tallyfold explain --dir node --out certificate.json "+spam, "Status: +popular")
	first.give("tallyfold verify --dir node certificate.json", "sources of its stamps: 2")

	unstamped.give("tallyfold status --dir node", "NOT COUNTED: the latest message was refused: it had no stamp")
	unstamped.awaitOutput("tallyfold doctor --dir node", "mail is not counted: .* no stamp")
	if status := other.give("tallyfold status --dir node", ""); strings.Contains(status, "NOT COUNTED") {
		t.Errorf("a gateway's mail has counted, and it says:\n%s", status)
	}
}
