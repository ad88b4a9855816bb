package link

import (
	"crypto/tls"
	"encoding/binary"
)

// records stands between TLS and its connection, and gives it one record at a time. After the handshake each record must carry data.
// Any other, such as a KeyUpdate, costs hundreds of times what its 27 bytes are charged, and crypto/tls would not tell us of it.
type records struct {
	header       [5]byte
	filled, left int // bytes of the header that were given, and of the body that were not
	// strict is set once data is being read. barren says that a whole record has been given since TLS last returned any.
	strict, barren bool
}

// give reads from a connection for TLS, up to the end of a header or a body.
func (r *records) give(read readerFunc, p []byte) (n int, err error) {
	switch {
	case r.barren:
		return 0, errMalformed
	case r.filled < len(r.header):
		n, err = read(p[:min(len(p), len(r.header)-r.filled)])
		r.filled += copy(r.header[r.filled:], p[:n])
		r.left = int(binary.BigEndian.Uint16(r.header[3:]))
	default:
		n, err = read(p[:min(len(p), r.left)])
		r.left -= n
	}
	if r.filled == len(r.header) && r.left == 0 {
		r.filled, r.barren = 0, r.strict
	}
	return n, err
}

// take reads data from the TLS connection to which the records are given.
func (r *records) take(from *tls.Conn, p []byte) (int, error) {
	r.strict = true
	n, err := from.Read(p)
	r.barren = r.barren && n == 0
	return n, err
}

// readerFunc is an io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
