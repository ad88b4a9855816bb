package scan

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestMailWithNoSenderIsSparedAndNoReply(t *testing.T) {
	for sender, spared := range map[string]bool{"<>": true, "": true, "<ada@one.example>": false} {
		node, request := &fakeNode{}, httptest.NewRequest(http.MethodPost, "/scan", strings.NewReader("In-Reply-To: <a@b>\r\n"+plain))
		request.Header.Set("Mail-From", sender)
		if New(configFor(node)).answer(httptest.NewRecorder(), request, quiet); node.told.Spared != spared || node.told.Reply == spared {
			t.Errorf("from %q, spared is %v and reply %v", sender, node.told.Spared, node.told.Reply)
		}
	}
}

func TestMailIsSparedWhileTheDNSKeepsItsSignatureFromBeingChecked(t *testing.T) {
	for _, failure := range []*net.DNSError{{IsTemporary: true}, {IsNotFound: true}} {
		node := &fakeNode{}
		c := configFor(node)
		c.LookupTXT = func(context.Context, string) ([]string, error) { return nil, failure }
		if scanWith(c, signedBy("watches.example", plain)); node.told.Spared != failure.IsTemporary {
			t.Errorf("after %#v, spared is %v", failure, node.told.Spared)
		}
	}
}
