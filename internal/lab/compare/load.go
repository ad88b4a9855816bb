package compare

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// clients is how many checks may be unanswered at once.
	clients = 64
	timeout = time.Second
	// firstTag is above the thread numbers that Pyzor reserves.
	firstTag = 1024
)

// filter is a client with one request open at a time, as a mail filter has.
type filter struct {
	protocol
	conn   net.Conn
	tag    uint16
	buffer [512]byte
}

func dial(p protocol, address string) (*filter, error) {
	conn, err := net.Dial("udp", address)
	return &filter{protocol: p, conn: conn}, err
}

func (f *filter) ask(o op, d digest) outcome {
	f.tag = max(f.tag+1, firstTag)
	_ = f.conn.SetDeadline(time.Now().Add(timeout)) // If it fails, so does the write.
	if _, err := f.conn.Write(f.request(f.buffer[:0], o, d, f.tag)); err != nil {
		return failed
	}
	for {
		n, err := f.conn.Read(f.buffer[:])
		if err != nil {
			return failed
		}
		if tag, outcome := f.response(f.buffer[:n]); tag == f.tag { // Any other has come too late.
			return outcome
		}
	}
}

// askOnce makes a request from a socket of its own.
func askOnce(p protocol, address string, o op, d digest) outcome {
	f, err := dial(p, address)
	if err != nil {
		return failed
	}
	defer f.conn.Close()
	return f.ask(o, d)
}

// load is a stream of checks: half for listed digests, and half for ones never seen before.
type load struct {
	protocol protocol
	address  string
	listed   []digest
	// perSecond is 0 for as fast as they are answered.
	perSecond int
	length    time.Duration
}

// score is how a load's checks were answered.
type score struct {
	right, wrong, failed int
	novel                int // checks of digests never seen before
	waits                []time.Duration
}

func (l load) run(ctx context.Context) (score, error) {
	start, scores := time.Now(), make([]score, clients)
	var all errgroup.Group
	for i := range scores {
		all.Go(func() (err error) {
			scores[i], err = l.client(ctx, start, i)
			return err
		})
	}
	err := all.Wait()
	var sum score
	for _, s := range scores {
		sum = score{sum.right + s.right, sum.wrong + s.wrong, sum.failed + s.failed, sum.novel + s.novel, append(sum.waits, s.waits...)}
	}
	slices.Sort(sum.waits)
	return sum, err
}

func (l load) client(ctx context.Context, start time.Time, index int) (s score, err error) {
	f, err := dial(l.protocol, l.address)
	if err != nil {
		return s, err
	}
	defer f.conn.Close()
	for n := index; ctx.Err() == nil; n += clients {
		if l.perSecond > 0 {
			time.Sleep(time.Until(start.Add(time.Duration(n) * time.Second / time.Duration(l.perSecond))))
		}
		sent := time.Now()
		if sent.Sub(start) >= l.length {
			break
		}
		d, want := l.listed[rand.IntN(len(l.listed))], flagged
		if rand.IntN(2) == 0 {
			d, want = newDigest(), clean
			s.novel++
		}
		switch f.ask(check, d) {
		case want:
			s.right++
		case failed:
			s.failed++
		default:
			s.wrong++
		}
		s.waits = append(s.waits, time.Since(sent))
	}
	return s, ctx.Err()
}
