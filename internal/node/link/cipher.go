package link

// crypto/tls shakes hands, and this file then seals and opens the records of RFC 8446, section 5, as a kernel's TLS would.
// The library takes a record through four buffers of its connection's own, all of which have left the cache: see journal/cold-path.md.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// recordBytes is the most data that one record holds.
	recordBytes       = 16 << 10
	recordHeaderBytes = 5
	maxSealedBytes    = recordHeaderBytes + recordBytes + 256

	alertType, dataType = 21, 23
)

// secrets is a [tls.Config.KeyLogWriter], which is how the library hands over a connection's traffic secrets.
type secrets struct{ client, server []byte }

func (s *secrets) Write(line []byte) (n int, err error) {
	switch words := bytes.Fields(line); string(words[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.AppendDecode(nil, words[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.AppendDecode(nil, words[2])
	}
	return len(line), err
}

// A direction protects the records that go one way.
type direction struct {
	aead      cipher.AEAD
	iv, nonce [12]byte
	sequence  uint64
}

func (d *direction) start(suite uint16, secret []byte) error {
	hash, keyBytes, newAEAD := sha256.New, 32, newGCM
	switch suite {
	case tls.TLS_AES_128_GCM_SHA256:
		keyBytes = 16
	case tls.TLS_AES_256_GCM_SHA384:
		hash = sha512.New384
	case tls.TLS_CHACHA20_POLY1305_SHA256:
		newAEAD = chacha20poly1305.New
	default:
		return fmt.Errorf("the cipher suite %s is unknown", tls.CipherSuiteName(suite))
	}
	if len(secret) != hash().Size() {
		return fmt.Errorf("a traffic secret has %d bytes", len(secret))
	}
	expand := func(label string, length int) ([]byte, error) {
		label = "tls13 " + label
		return hkdf.Expand(hash, secret, string([]byte{0, byte(length), byte(len(label))})+label+"\x00", length)
	}
	iv, err := expand("iv", len(d.iv))
	if err != nil {
		return err
	}
	key, err := expand("key", keyBytes)
	if err != nil {
		return err
	}
	copy(d.iv[:], iv)
	d.aead, err = newAEAD(key)
	return err
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func (d *direction) nextNonce() []byte {
	d.nonce = d.iv
	binary.BigEndian.PutUint64(d.nonce[4:], binary.BigEndian.Uint64(d.iv[4:])^d.sequence)
	d.sequence++
	return d.nonce[:]
}

// seal appends a record whose data is in two parts.
func (d *direction) seal(to, head, tail []byte) []byte {
	length := len(head) + len(tail) + 1 + d.aead.Overhead()
	to = append(slices.Grow(to, recordHeaderBytes+length), dataType, 3, 3, byte(length>>8), byte(length))
	plain := append(append(append(to[len(to):], head...), tail...), dataType)
	return to[:len(to)+len(d.aead.Seal(plain[:0], d.nextNonce(), plain, to[len(to)-recordHeaderBytes:]))]
}

// open returns a whole record's data, which it puts in some room. A record that has none is an error.
func (d *direction) open(room, record []byte) ([]byte, error) {
	plain, err := d.aead.Open(room[:0], d.nextNonce(), record[recordHeaderBytes:], record[:recordHeaderBytes])
	plain = bytes.TrimRight(plain, "\x00")
	switch last := len(plain) - 1; {
	case err == nil && last > 0 && plain[last] == dataType:
		return plain[:last], nil
	case err == nil && last > 0 && plain[last] == alertType:
		return nil, errClosed
	}
	return nil, errMalformed
}
