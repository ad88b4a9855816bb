package node

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// As nc -N does. To net/http that looks like a client that has left.
func TestAClientThatShutsItsSendingSideIsAnswered(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, time.Hour, 0)
	tr.start(0, 1, 2, 3, 4)
	tr.awaitReady(0)
	conn := rulestest.Must(net.Dial("tcp", tr.apis[0])).(*net.TCPConn)
	defer conn.Close()
	body := fmt.Sprintf(`{"observations": [{"fingerprint": %q}]}`, trialPrint)
	fmt.Fprintf(conn, "POST /v1/observations?wait=saved HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	tr.must(conn.CloseWrite())
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	tr.must(err)
	if answer.StatusCode != http.StatusOK {
		t.Errorf("%s: %s", answer.Status, rulestest.Must(io.ReadAll(answer.Body)))
	}
}
