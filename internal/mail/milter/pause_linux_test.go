package milter

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/scan"
)

// printingNode prints each message's date.
type printingNode struct{ fakeNode }

func (*printingNode) Judge(_ context.Context, m client.Message) (client.Judgement, error) {
	fmt.Println(m.AskedMS)
	return client.Judgement{}, nil
}

// A milterProcess is the running test's program again, which only serves.
type milterProcess struct {
	*testing.T
	pid     int
	address string
	printed io.Reader
}

func startMilter(t *testing.T) milterProcess {
	const asChild = "TALLYFOLD_TEST_MILTER"
	if os.Getenv(asChild) != "" {
		c := configFor(nil)
		c.Scanner = scan.New(scan.Config{Node: &printingNode{}, Timeout: time.Minute, LookupTXT: failingDNS})
		fmt.Println(serve(t, c))
		io.Copy(io.Discard, os.Stdin)
		t.SkipNow()
	}
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), asChild+"=1")
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Or it would be hung up on, if our group lost its leader while it is stopped.
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Process.Signal(syscall.SIGCONT); in.Close(); cmd.Wait() })
	p := milterProcess{T: t, pid: cmd.Process.Pid, printed: bufio.NewReader(out)}
	p.must(fmt.Fscanln(p.printed, &p.address))
	return p
}

func (p milterProcess) must(_ any, err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

// envelope goes as far as a mail server does before it has the text, and awaits the answers.
func (p milterProcess) envelope() net.Conn {
	conn, err := net.Dial("unix", p.address)
	p.must(conn, err)
	p.Cleanup(func() { conn.Close() })
	answers := bufio.NewReader(conn)
	for _, command := range [][]byte{opening, packet('M', "<shop@watches.example>\x00"), packet('R', "<ada@relay.example>\x00"), packet('T', "")} {
		p.must(conn.Write(command))
		p.must(readPacket(answers))
	}
	return conn
}

func (p milterProcess) sendText(conn net.Conn) {
	p.must(conn.Write(slices.Concat(packet('L', "Subject\x00 Sale\x00"), packet('N', ""), packet('B', text), packet('E', ""))))
}

func (p milterProcess) date() time.Time {
	var ms int64
	p.must(fmt.Fscanln(p.printed, &ms))
	return time.UnixMilli(ms)
}

func TestAMessageThatWaitedInTheMiltersSocketKeepsItsDate(t *testing.T) {
	const pause = 2 * time.Second
	p := startMilter(t)
	begun, conn := time.Now(), p.envelope()
	p.must(nil, syscall.Kill(p.pid, syscall.SIGSTOP))
	p.must(syscall.Wait4(p.pid, nil, syscall.WUNTRACED, nil))
	p.sendText(conn)
	sent := time.Now()
	time.Sleep(pause)
	p.must(nil, syscall.Kill(p.pid, syscall.SIGCONT))
	if date := p.date(); date.After(sent.Add(pause/4)) || date.Before(begun.Add(-pause/4)) {
		t.Errorf("it is dated %v after it was sent", date.Sub(sent))
	}
	begun = time.Now()
	p.sendText(p.envelope())
	if early := begun.Sub(p.date()); early > pause/4 {
		t.Errorf("a message that came after the pause is dated %v early", early)
	}
}
