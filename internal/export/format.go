package export

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
)

// Format is a kind of file, with a line for each listing.
type Format struct {
	head, popular, remembered string
	// A dot follows each labelDigits of a key, unless that is 0.
	labelDigits int
}

// Formats has them by name. Both have the entry "test", which is always listed.
var Formats = map[string]Format{
	"rbldnsd":    {head: "$TTL 60\n$SOA 60 localhost. hostmaster.localhost. 0 60 60 3600 60\n", popular: " :2:popular\n", remembered: " :3:remembered\n", labelDigits: 63},
	"rspamd-map": {popular: " TALLYFOLD_BULK\n", remembered: " TALLYFOLD_BULK_REMEMBERED\n"},
}

// File is a list in a format.
type File struct {
	List
	Format
}

// WriteTo implements [io.WriterTo].
func (f File) WriteTo(w io.Writer) (written int64, err error) {
	out := bufio.NewWriterSize(w, 64<<10)
	put := func(start []byte, end string) {
		n, _ := out.Write(append(start, end...)) // Flush returns the error.
		written += int64(n)
	}
	put(fmt.Appendf(nil, "# Tallyfold's list in epoch %d.\n%stest", f.Epoch, f.head), f.popular)
	for _, key := range f.Popular {
		put(f.appendKey(out.AvailableBuffer(), key), f.popular)
	}
	for _, key := range f.Remembered {
		put(f.appendKey(out.AvailableBuffer(), key), f.remembered)
	}
	var raw [8]byte
	for _, hash := range f.Unnamed {
		put(hex.AppendEncode(out.AvailableBuffer(), binary.BigEndian.AppendUint64(raw[:0], hash)), f.remembered)
	}
	return written, out.Flush()
}

func (f Format) appendKey(b []byte, key string) []byte {
	for f.labelDigits > 0 && len(key) > f.labelDigits {
		b, key = append(append(b, key[:f.labelDigits]...), '.'), key[f.labelDigits:]
	}
	return append(b, key...)
}
