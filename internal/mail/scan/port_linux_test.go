package scan

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/access"
)

// ageNode passes on how long ago each message is said to have come.
type ageNode struct {
	fakeNode
	ages chan time.Duration
}

func (n *ageNode) Judge(_ context.Context, m client.Message) (client.Judgement, error) {
	n.ages <- time.Since(time.UnixMilli(m.AskedMS))
	return client.Judgement{}, nil
}

func TestARequestThatWaitedOutAPauseKeepsItsDate(t *testing.T) {
	const pause = time.Second
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	request, _ := http.NewRequest(http.MethodPost, "http://"+l.Addr().String()+"/scan", strings.NewReader(plain))
	sent := time.Now()
	if err := request.Write(conn); err != nil {
		t.Fatal(err)
	}
	time.Sleep(pause)
	node, done := &ageNode{ages: make(chan time.Duration, 1)}, make(chan error)
	go func() { done <- New(configFor(node)).Serve(t.Context(), l, access.Gate{}, quiet) }()
	t.Cleanup(func() { <-done })
	if answer, err := http.ReadResponse(bufio.NewReader(conn), request); err != nil || answer.StatusCode != http.StatusOK {
		t.Fatal(answer, err)
	}
	if age := <-node.ages; age < pause/2 || age > time.Since(sent)+pause {
		t.Errorf("it waited for %v, and the node is told of %v", pause, age)
	}
}
