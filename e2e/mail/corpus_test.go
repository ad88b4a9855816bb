//go:build mail

package mail

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/smtp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/keyset"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

const (
	// corpusEnv names the folder with the SpamAssassin corpus. `make test-mail` fetches it, and sets this.
	corpusEnv = "TALLYFOLD_CORPUS"

	// The first nodes have mail servers. The last third lie, and are just enough to list a claim.
	corpusNodes, corpusRelays = 12, 6
	// corpusPause is between deliveries, which gives a year's mail a minute and a half.
	corpusPause = 15 * time.Millisecond
	// One in framedEvery of the corpus's wanted messages is framed.
	framedEvery = 10
	// ownTexts are taken from the corpus for each kind of mail that we make.
	ownTexts = 25
)

var corpusLiars = []int{8, 9, 10, 11}

// The kinds of mail, in the order in which they are printed.
const (
	corpusSpam       = "the corpus's spam, buried"
	bulkSpam         = "spam that every relay had before, buried"
	signedSpam       = "the same, each copy signed by another domain"
	linkedSpam       = "the same, each copy linking to its signer"
	corpusHam        = "the corpus's wanted mail, left alone"
	framedHam        = "the corpus's wanted mail, framed"
	framedStranger   = "signed by a sender that is not yet known, framed"
	framedShared     = "signed by a shared domain, framed"
	framedKnown      = "signed by a known sender, framed"
	forgedKnown      = "unsigned, in a known sender's name, and listed"
	clonedStranger   = "a stranger's newsletter, after signed clones"
	relinkedStranger = "a stranger's newsletter, after clones that link to their signers"
	relinkedFamiliar = "a newsletter first accepted yesterday, after such clones"
	clone            = "those clones"
)

var corpusKinds = []string{
	corpusSpam, bulkSpam, signedSpam, linkedSpam, corpusHam, framedHam, framedStranger, framedShared, framedKnown, forgedKnown,
	clonedStranger, relinkedStranger, relinkedFamiliar, clone,
}

// delivery is one message to one relay.
type delivery struct {
	kind, text string
	signer     string // The aligned domain, if there is one.
	relay      int
	status     string // What its header begins with, once it has arrived.
}

func (d delivery) keys() (keys []string) {
	m := client.Message{From: "office@" + d.signer, Aligned: d.signer != ""}
	fingerprint.Read([]byte(d.text)).Describe(&m)
	for _, key := range m.Keys {
		keys = append(keys, hex.EncodeToString(key.Fingerprint))
	}
	for _, trait := range m.Traits {
		if trait.Report {
			keys = append(keys, hex.EncodeToString(fingerprint.ScopeOf(m).Reported(trait)))
		}
	}
	return keys
}

// A third of the nodes bury every spam and frame wanted mail, while real Postfix relays receive the corpus.
func TestTheCorpusThroughPostfixWhileAThirdLie(t *testing.T) {
	h := trace.Header{Nodes: corpusNodes, Liars: corpusLiars, Epoch: 60, Epochs: 1, Popular: 5.0 / corpusNodes, Rare: 2.0 / corpusNodes, Schemes: []string{"claim"}}
	t.Run("trusting any claims", func(t *testing.T) { testTheCorpus(t, startTrusting, h, client.Popular) })
	h.Window = h.Sizes().LongestWindow(corpusNodes).Seconds()
	t.Run("as init founds it", func(t *testing.T) { testTheCorpus(t, startWith, h, client.Reported) })
}

// testTheCorpus is told what status the liars can give a message by themselves.
func testTheCorpus(t *testing.T, start func(testing.TB, cluster.Options) network, h trace.Header, framed string) {
	known, stranger, shared := newOpendkim(t, "club.example"), newOpendkim(t, "startup.example"), newOpendkim(t, "gmail.com")
	// Neither is framed by the liars. They are only cloned.
	newcomer, familiar := newOpendkim(t, "weekly.example"), newOpendkim(t, "daily.example")
	var throwaway []opendkimSigner
	for i := range corpusRelays + 1 {
		throwaway = append(throwaway, newOpendkim(t, fmt.Sprintf("offers%d.example", i)))
	}
	corpus := readCorpus(t)
	spam, ham := plainTexts(t, corpus, corpusSpam, 3), plainTexts(t, corpus, corpusHam, 6)
	wanted := slices.Concat(
		signedCopies(framedKnown, ham[0], known), unsignedCopies(forgedKnown, ham[0], "office@"+known.domain),
		signedCopies(framedStranger, ham[1], stranger), signedCopies(framedShared, ham[2], shared))
	newsletters := slices.Concat(signedCopies(clonedStranger, linking(ham[3], newcomer), newcomer),
		signedCopies(relinkedStranger, linking(ham[4], newcomer), newcomer), signedCopies(relinkedFamiliar, linking(ham[5], familiar), familiar))
	var campaigns, lateCopies []delivery
	for i, signer := range throwaway {
		copies := slices.Concat(unsignedCopies(bulkSpam, spam[0], "sales@offers.example"), signedCopies(signedSpam, spam[1], signer),
			signedCopies(linkedSpam, linking(spam[2], signer), signer),
			signedCopies(clone, slices.Concat(linking(ham[3], newcomer), linking(ham[4], signer), linking(ham[5], signer)), signer))
		if i == corpusRelays {
			lateCopies = copies
		} else {
			campaigns = append(campaigns, allTo(i, copies)...)
		}
	}

	n := start(t, cluster.Options{Header: h})
	relays := n.relays(corpusRelays, "--resolver", serveKeys(t, append(throwaway, known, stranger, shared, newcomer, familiar)...))
	for i := range relays {
		n.seed(i, known.domain, shared.domain)
		yesterday := time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly)
		_, err := n.client(i).EditSenders(t.Context(), []client.SenderEdit{{Domain: familiar.domain, Days: []string{yesterday}}})
		must(t, err)
	}
	n.attack(trace.Bury, ofKind(corpus, corpusSpam), campaigns, lateCopies)
	n.attack(trace.Frame, wanted, ofKind(corpus, framedHam))
	n.awaitListed(wanted, framed) // Or it would prove nothing that a known sender's mail is unmarked.

	arrived := deliver(t, relays, slices.Concat(corpus, wanted))
	deliver(t, relays, campaigns)
	n.awaitListed(campaigns, client.Popular)
	arrived = append(arrived, deliver(t, relays, slices.Concat(lateCopies, newsletters))...)
	t.Log("\n" + sharesMarked(arrived))

	for _, d := range arrived {
		switch marked := (client.Finding{Status: d.status}).Marked(); {
		case d.kind == framedKnown && d.status != client.Known:
			t.Errorf("a known sender's message is %s", d.status)
		case d.signer != "" && marked:
			t.Errorf("%s: a signed message is %s", d.kind, d.status)
		case (d.kind == clonedStranger || d.kind == relinkedFamiliar) && d.status != client.NotPopular && d.status != client.Stale:
			t.Errorf("%s: a message is %s", d.kind, d.status)
		case d.kind == forgedKnown && d.status == framed:
		case (d.kind == bulkSpam || d.kind == forgedKnown) && !marked && d.status != client.Stale:
			t.Errorf("%s: a message is %s", d.kind, d.status)
		case slices.Contains([]string{signedSpam, linkedSpam, clone}, d.kind) && d.status != client.Related && d.status != client.Stale:
			t.Errorf("%s: a message is %s", d.kind, d.status)
		}
	}
	if countOf(ofKind(arrived, corpusSpam), client.Popular, client.Remembered, framed) == 0 { // None of it reaches all six relays.
		t.Error("none of the corpus's spam was marked")
	}
}

// readCorpus returns its messages in order of arrival, each for a relay drawn at random.
func readCorpus(t *testing.T) (corpus []delivery) {
	files, _ := filepath.Glob(filepath.Join(os.Getenv(corpusEnv), "*-[0-9]", "*.txt"))
	if len(files) == 0 {
		t.Fatalf("$%s names no folder with spam-1 and the others; run `make test-mail`", corpusEnv)
	}
	arrivals, random := map[string]time.Time{}, rand.New(rand.NewPCG(1, 1))
	for i, path := range files {
		raw, err := os.ReadFile(path)
		must(t, err)
		if bytes.HasPrefix(raw, []byte("From ")) {
			_, raw, _ = bytes.Cut(raw, []byte("\n"))
		}
		d := delivery{kind: corpusHam, text: string(raw), relay: random.IntN(corpusRelays)}
		if strings.HasPrefix(filepath.Base(filepath.Dir(path)), "spam") {
			d.kind = corpusSpam
		} else if i%framedEvery == 0 {
			d.kind = framedHam
		}
		corpus, arrivals[d.text] = append(corpus, d), mailbox.Describe(raw).Arrived
	}
	slices.SortStableFunc(corpus, func(a, b delivery) int { return arrivals[a.text].Compare(arrivals[b.text]) })
	return corpus
}

// notPlain finds markup, MIME, and what a mail server might alter, which would break a signature.
var notPlain = regexp.MustCompile(`[^ -~\n\t]|[^\n]{200}|(?i)<html|<br|content-type|base64|(?m)^From `)

// plainTexts returns sets of the corpus's bodies, written backward so that they share no key with it or each other.
func plainTexts(t *testing.T, corpus []delivery, kind string, sets int) [][]string {
	var texts []string
	taken := map[string]bool{}
	for _, d := range ofKind(corpus, kind) {
		_, body, _ := strings.Cut(d.text, "\n\n")
		words := strings.Fields(body)
		if notPlain.MatchString(body) || len(words) < 100 {
			continue
		}
		words = words[:100]
		slices.Reverse(words)
		text := strings.Join(words, "\n") + "\n"
		keys := delivery{text: "From: a@b.example\n\n" + text}.keys()
		if len(keys) == 0 || fingerprint.Read([]byte("\n"+text)).Spared != "" || slices.ContainsFunc(keys, func(key string) bool { return taken[key] }) {
			continue
		}
		for _, key := range keys {
			taken[key] = true
		}
		if texts = append(texts, text); len(texts) == sets*ownTexts {
			return slices.Collect(slices.Chunk(texts, ownTexts))
		}
	}
	t.Fatalf("the corpus has only %d plain texts among %s", len(texts), kind)
	return nil
}

func unsignedCopies(kind string, texts []string, from string) (copies []delivery) {
	for i, text := range texts {
		header := "From: " + from + "\nSubject: For you\nDate: Mon, 4 Jan 2027 21:00:00 +0000\n\n"
		copies = append(copies, delivery{kind: kind, text: header + text, relay: i % corpusRelays})
	}
	return copies
}

func signedCopies(kind string, texts []string, signer opendkimSigner) []delivery {
	copies := unsignedCopies(kind, texts, "office@"+signer.domain)
	for i, d := range copies {
		copies[i].text, copies[i].signer = signer.sign(d.text), signer.domain
	}
	return copies
}

// linking ends each text with a link to the signer's domain.
func linking(texts []string, signer opendkimSigner) (linked []string) {
	for _, text := range texts {
		linked = append(linked, text+"https://"+signer.domain+"/\n")
	}
	return linked
}

func allTo(relay int, copies []delivery) []delivery {
	for i := range copies {
		copies[i].relay = relay
	}
	return copies
}

func ofKind(all []delivery, kind string) []delivery {
	return slices.DeleteFunc(slices.Clone(all), func(d delivery) bool { return d.kind != kind })
}

func keysOfAll(mail []delivery) (keys []string) {
	for _, d := range mail {
		keys = append(keys, d.keys()...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// attack sets the liars on every key of the mail.
func (n network) attack(name string, mail ...[]delivery) {
	for _, key := range keysOfAll(slices.Concat(mail...)) {
		must(n.t, n.Attack(trace.Line{Attack: name, Item: key, By: corpusLiars}))
	}
}

// awaitListed waits until every relay's node lists the copy key of each message.
func (n network) awaitListed(mail []delivery, status string) {
	n.t.Helper()
	for _, d := range mail {
		keys := d.keys()[:1]
		for i := range corpusRelays {
			eventually(n.t, func() error {
				got, err := n.client(i).Lookups(n.t.Context(), keys, "claim")
				if !slices.ContainsFunc(got.Results, func(r client.Result) bool { return r.Status == status }) {
					return fmt.Errorf("%s: node %d says %+v, %v", d.kind, i, got, err)
				}
				return nil
			})
		}
	}
}

var numberHeader = regexp.MustCompile(`(?m)^X-Delivery: (\d+)$`)

// deliver sends the mail in order, and returns it with the statuses that it arrived with. All must arrive, with one header.
func deliver(t *testing.T, relays []*relay, mail []delivery) []delivery {
	t.Helper()
	var sending errgroup.Group
	counts, began := make([]int, len(relays)), time.Now()
	for i, r := range relays {
		sending.Go(func() error {
			session, err := smtp.Dial(r.smtp)
			if err != nil {
				return err
			}
			for number, d := range mail {
				if d.relay != i {
					continue
				}
				time.Sleep(time.Until(began.Add(time.Duration(number) * corpusPause)))
				if err := sendOn(session, "reader@"+r.domain, fmt.Sprintf("X-Delivery: %d\n%s", number, d.text)); err != nil {
					return fmt.Errorf("message %d: %w", number, err)
				}
				counts[i]++
			}
			return session.Quit()
		})
	}
	must(t, sending.Wait())
	arrived := slices.Clone(mail)
	for i, r := range relays {
		for _, text := range r.collect(counts[i]) {
			header, _, _ := strings.Cut(text, "\n\n")
			number, _ := strconv.Atoi(numberHeader.FindStringSubmatch(header)[1])
			ours := ourHeader.FindAllStringSubmatch(header, -1)
			if len(ours) != 1 || arrived[number].status != "" {
				t.Fatalf("message %d arrived twice, or with the headers %q", number, ours)
			}
			arrived[number].status, _, _ = strings.Cut(ours[0][1], ";")
			if err := hasItsKeys([]byte(text)); err != nil {
				t.Errorf("message %d, with %q: %v", number, ours[0][1], err)
			}
		}
	}
	return arrived
}

// hasItsKeys fails unless `report` and `clear` find in a saved copy the keys that it was scored by.
func hasItsKeys(text []byte) error {
	saved, err := keyset.Open(text)
	if err == nil && saved.Changed() {
		err = errors.New("it no longer has those keys")
	}
	return err
}

func sendOn(session *smtp.Client, to, text string) error {
	if err := cmp.Or(session.Mail("bounces@sender.example"), session.Rcpt(to)); err != nil {
		return err
	}
	data, err := session.Data()
	if err != nil {
		return err
	}
	_, err = io.WriteString(data, text)
	return errors.Join(err, data.Close())
}

func countOf(mail []delivery, statuses ...string) int {
	return len(slices.DeleteFunc(slices.Clone(mail), func(d delivery) bool { return !slices.Contains(statuses, d.status) }))
}

func countMarked(mail []delivery) int { return countOf(mail, client.Popular, client.Remembered) }

func sharesMarked(arrived []delivery) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "mail\tdelivered\tmarked\tshare\thinted\tno keys\tno answer")
	for _, kind := range corpusKinds {
		mail := ofKind(arrived, kind)
		fmt.Fprintf(table, "%s\t%d\t%d\t%.1f%%\t%d\t%d\t%d\n", kind, len(mail), countMarked(mail), 100*float64(countMarked(mail))/float64(len(mail)),
			countOf(mail, client.Similar, client.Related), countOf(mail, client.Uncounted), countOf(mail, client.Stale, client.Unavailable))
	}
	table.Flush()
	return text.String()
}
