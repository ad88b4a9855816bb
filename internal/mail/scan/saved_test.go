package scan

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/site"
)

// trustingNode knows every sender.
type trustingNode struct{ fakeNode }

func (*trustingNode) ReportSpam(_ context.Context, r client.SpamReport) (client.SpamReceipt, error) {
	if r.Message.Aligned {
		return client.SpamReceipt{Status: client.Known}, nil
	}
	return client.SpamReceipt{Status: client.Taken, Keys: []client.Hex{nil}}, nil
}

func TestMailThatCameAsKnownOrAllowedIsNotReported(t *testing.T) {
	const allowed, known = "X-Tallyfold: allowed; reason=client\r\n", "X-Tallyfold: known; signer=mail.watches.example\r\n"
	const submitted = "Received: from [192.0.2.9] by mx with esmtpsa id 1\r\n"
	const sendmail = "Received: by mx (Postfix, from userid 8) id 2\r\n"
	broken := strings.Replace(signedBy("watches.example", "Bcc: a@b.example\r\n"+plain), "Bcc: a@b.example\r\n", "", 1)
	for name, tc := range map[string]struct {
		message  string
		envelope http.Header
		want     string
	}{
		"allowed":                       {allowed + plain, nil, client.Allowed},
		"without a field that it had":   {known + broken, nil, client.Known},
		"a user's":                      {"X-Spam-Tallyfold: uncounted; reason=own\r\n" + plain, nil, client.Uncounted},
		"scanned by its sender too":     {allowed + "X-Spam-Tallyfold: not_popular; fingerprint=ab\r\n" + plain, nil, client.Allowed},
		"a user's, with no header":      {submitted + plain, nil, client.Uncounted},
		"another site's user's":         {"Received: from a.example ([192.0.2.7]) by mx with ESMTP\r\n" + submitted + plain, nil, client.Taken},
		"the same, by a proxy":          {"Received: from a.example ([127.0.0.1]) by ours with ESMTP\r\n" + submitted + plain, nil, client.Taken},
		"a user's, by a private host":   {"Received: from mx (unknown [10.0.0.2]) by ours with ESMTP\r\n" + submitted + plain, nil, client.Uncounted},
		"a user's, by a public host":    {"Received: from mx (b.us.example [192.0.2.7]) by a.us.example with ESMTP\r\n" + submitted + plain, nil, client.Uncounted},
		"another's, by a port forward":  {"Received: from x (unknown [172.17.0.1]) by a.us.example with ESMTP\r\n" + submitted + plain, nil, client.Taken},
		"another's, at the same hoster": {"Received: from x (b.us.example [192.0.2.7]) by a.us.example with ESMTP\r\n" + strings.Replace(sendmail, "mx", "www.shop.example", 1) + plain, nil, client.Taken},
		"by a host that only says so":   {"Received: from b.us.example (unknown [192.0.2.7]) by a.us.example with ESMTP\r\n" + submitted + plain, nil, client.Taken},
		"a user's, back from a filter":  {sendmail + sendmail + plain, nil, client.Uncounted},
		"a stranger's, back likewise":   {sendmail + "Received: from a.example ([192.0.2.7]) by mx with ESMTP\r\n" + plain, nil, client.Taken},
		"never signed":                  {known + plain, nil, client.Taken},
		"straight from its sender":      {allowed + plain, http.Header{"Client-Ip": {"192.0.2.7"}}, client.Taken},
		"SpamAssassin says otherwise":   {"X-Spam-Tallyfold: popular; fingerprint=ab\r\n" + allowed + plain, nil, client.Taken},
	} {
		got, err := New(configFor(&trustingNode{})).prepareReport(strings.NewReader(tc.message), client.Reporter{}, tc.envelope)(t.Context())
		if err != nil || !strings.HasPrefix(got, tc.want) {
			t.Errorf("%s: %q, %v", name, got, err)
		}
	}
}

func TestValidlySignedMailWithAnOddHeaderIsNeverMarked(t *testing.T) {
	by := func(from string) string { return signedBy("bank.example", "From: "+from+"\r\n\r\n"+text) }
	before := func(end string) string { return strings.Replace(by("a@bank.example"), "\r\n\r\n", end, 1) }
	for message, want := range map[string][2]bool{
		by("a@bank.example, b@bank.example"):             {true, false},
		by("<a@bank.example> <a@bank.example>"):          {true, false},
		by("a@bank.example, b@thief.example"):            {false, false},
		before("\r\nX-Campaign Id: 7\r\n\r\n"):           {false, true},
		before("\r\n\r\nX-Campaign Id: 7\r\n\r\n"):       {false, true}, // As Postfix passes it on.
		before("\r\nX-Campaign Id: 7\r\n\r\n") + "x\r\n": {false, false},
	} {
		node := &fakeNode{}
		if scanWith(configFor(node), message); [2]bool{node.told.Aligned, node.told.Spared} != want {
			t.Errorf("aligned: %v, spared: %v, for\n%s", node.told.Aligned, node.told.Spared, message)
		}
	}
}

func TestAFilterThatEximCallsGetsEximsAnswerAndTeachesNothing(t *testing.T) {
	node := &fakeNode{}
	s := New(configFor(node))
	for _, tc := range []struct {
		server, queueID string
		scanned         bool
	}{{"mx", "1a", true}, {"", "1a", false}, {"", "1b", true}, {"", "1b", true}} {
		node.told = client.Message{}
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/scan", strings.NewReader(signedBy("watches.example", plain)))
		r.Header.Set("MTA-Name", tc.server)
		r.Header.Set("Queue-Id", tc.queueID)
		s.answer(w, r, quiet)
		if got := w.Body.String(); !strings.HasPrefix(got, "popular") || node.told.Aligned != tc.scanned || strings.Contains(got, "signer=") != tc.scanned {
			t.Errorf("%+v: %s", tc, got)
		}
	}
}

func TestAUsersMailFromANamedHostIsNotReported(t *testing.T) {
	s := New(configFor(&trustingNode{}))
	s.Site.Networks = []netip.Prefix{netip.MustParsePrefix("100.64.0.0/29")}
	s.Site.Meet(site.Server{Name: "mx.b.example", Address: netip.MustParseAddr("100.64.0.2")})
	const gateway = "100.64.0.1"
	for address, want := range map[string]string{"100.64.0.2": client.Uncounted, gateway: client.Taken, "100.64.0.9": client.Taken} {
		hops := "Received: from b (unknown [" + address + "]) by mx.a.example with ESMTP\r\nReceived: by mx.b.example (Postfix, from userid 8) id 2\r\n"
		if got, err := s.ReportSpam(t.Context(), strings.NewReader(hops+plain), client.Reporter{}); !strings.HasPrefix(got, want) {
			t.Errorf("from %s: %q, %v", address, got, err)
		}
	}
}

func TestALocalUsersMailIsNotReportedWhateverPostfixIsCalled(t *testing.T) {
	s := New(configFor(&trustingNode{}))
	for _, name := range []string{"Postfix", "MailServer", "Our Mail Server", "Postfix (Debian/GNU)"} {
		hop := "Received: by mx.a.example (" + name + ", from userid 1000)\r\n\tid 2; Mon\r\n"
		if got, err := s.ReportSpam(t.Context(), strings.NewReader(hop+plain), client.Reporter{}); got != client.Uncounted {
			t.Errorf("under %s: %q, %v", name, got, err)
		}
	}
}

func TestASavedMessageWhoseLinesEndInCRIsScannedAsItCame(t *testing.T) {
	answer := func(message string) string {
		w := httptest.NewRecorder()
		New(configFor(&trustingNode{})).answer(w, httptest.NewRequest("POST", "/scan", strings.NewReader(message)), quiet)
		return w.Body.String()
	}
	if got, want := answer(strings.ReplaceAll(plain, "\r\n", "\r")), answer(plain); got != want || strings.HasPrefix(got, client.Uncounted) {
		t.Errorf("got %q, want %q", got, want)
	}
}
