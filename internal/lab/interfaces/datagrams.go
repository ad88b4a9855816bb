package interfaces

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net"
	"os"
	"strconv"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// mostOpen is how many questions one socket may have unanswered.
	mostOpen = 64
	// firstTag is above the thread numbers that Pyzor reserves.
	firstTag = 1024
	// giveUp is when Pyzor's client does.
	giveUp = 5 * time.Second
)

// A dialect is a protocol of datagrams.
type dialect struct {
	ask  func(b []byte, d digest, tag uint16) []byte
	read func(b []byte) (tag uint16, hit, refused bool)
}

func pyzor(op string) dialect {
	return dialect{
		func(b []byte, d digest, tag uint16) []byte {
			b = hex.AppendEncode(append(append(append(b, "Op: "...), op...), "\nOp-Digest: "...), d[:])
			b = strconv.AppendUint(append(b, "\nThread: "...), uint64(tag), 10)
			return append(hex.AppendEncode(append(b, "\nPV: 2.1\nUser: anonymous\nTime: 1800000000\nSig: "...), d[:]), "\n\n"...)
		},
		func(b []byte) (uint16, bool, bool) {
			_, rest, _ := bytes.Cut(b, []byte("\nThread: "))
			text, rest, _ := bytes.Cut(rest, []byte("\n"))
			tag, _ := strconv.Atoi(string(text)) // No question has the tag 0.
			return uint16(tag), !bytes.HasPrefix(rest, []byte("Count: 0\n")), !bytes.HasPrefix(b, []byte("Code: 200"))
		},
	}
}

var dnsList = dialect{
	func(b []byte, d digest, tag uint16) []byte {
		b = append(binary.BigEndian.AppendUint16(b, tag), 1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 2*byte(len(d)))
		return append(hex.AppendEncode(b, d[:]), "\x09tallyfold\x08internal\x00\x00\x01\x00\x01"...)
	},
	func(b []byte) (uint16, bool, bool) {
		const headerBytes, noError, noSuchName = 12, 0, 3
		if len(b) < headerBytes {
			return 0, false, true
		}
		code, answers := b[3]&15, b[7]
		return binary.BigEndian.Uint16(b), answers > 0, code != noError && code != noSuchName
	},
}

// asker asks again as soon as any question is answered, and reads and writes in batches.
type asker struct {
	dialect
	draw    mix
	conn    *ipv4.PacketConn
	in, out []ipv4.Message
	tag     uint16
	// hits has the answer that each open question should get.
	hits map[uint16]bool
}

func datagrams(address string, speak dialect, draw mix) dialler {
	return func(ctx context.Context) (client, error) {
		conn, err := connect(ctx, "udp4", address)
		if err != nil {
			return nil, err
		}
		a := &asker{dialect: speak, draw: draw, conn: ipv4.NewPacketConn(conn.(*net.UDPConn)), hits: map[uint16]bool{}}
		for range mostOpen {
			a.in, a.out = append(a.in, ipv4.Message{Buffers: [][]byte{make([]byte, 512)}}), append(a.out, ipv4.Message{Buffers: [][]byte{nil}})
		}
		return a.run, nil
	}
}

func (a *asker) run(open int, told func(error) bool) (err error) {
	for more := true; err == nil && (more || len(a.hits) > 0); {
		if more {
			err = a.send(a.out[:open-len(a.hits)])
		}
		if err == nil {
			err = a.receive(func(outcome error) { more = told(outcome) && more })
		}
	}
	return err
}

func (a *asker) send(questions []ipv4.Message) error {
	for _, q := range questions {
		d, hit := a.draw()
		for taken := true; taken; _, taken = a.hits[a.tag] {
			a.tag = max(a.tag+1, firstTag)
		}
		a.hits[a.tag], q.Buffers[0] = hit, a.ask(q.Buffers[0][:0], d, a.tag)
	}
	for len(questions) > 0 {
		sent, err := a.conn.WriteBatch(questions, 0)
		if err != nil {
			return err
		}
		questions = questions[sent:]
	}
	return nil
}

func (a *asker) receive(tell func(outcome error)) error {
	_ = a.conn.SetReadDeadline(time.Now().Add(giveUp)) // If it fails, so does the read.
	n, err := a.conn.ReadBatch(a.in, 0)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		for range a.hits {
			tell(errRefused)
		}
		clear(a.hits)
		return nil
	}
	for _, m := range a.in[:max(n, 0)] {
		tag, hit, refused := a.read(m.Buffers[0][:m.N])
		switch want, open := a.hits[tag]; {
		case !open: // It has come too late.
		case refused:
			tell(errRefused)
		case hit != want:
			tell(errWrong)
		default:
			tell(nil)
		}
		delete(a.hits, tag)
	}
	return err
}
