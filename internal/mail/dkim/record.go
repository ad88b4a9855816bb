package dkim

// This file reads the records that hold keys (RFC 6376, section 3.6.1).

import (
	"slices"
	"strings"

	library "github.com/emersion/go-msgauth/dkim"
)

const (
	// maxRecordBytes holds an RSA key of 8,192 bits. A longer key takes long to check.
	maxRecordBytes = 1600
	// maxRecords of one selector are tried.
	maxRecords = 4
)

// keyRecords returns those of a name's TXT records that have a key, without their blanks, which mean nothing.
// Their order does not depend on the DNS.
func keyRecords(all []string) (records []string) {
	for _, record := range all {
		if record = blanks.ReplaceAllString(record, ""); len(record) <= maxRecordBytes && tag(record, "p") != "" {
			records = append(records, record)
		}
	}
	slices.Sort(records)
	return records[:min(len(records), maxRecords)]
}

// disowns says whether a record's flags have a signature count as none: its key is on trial, or not for subdomains.
func disowns(record string, v *library.Verification) bool {
	flags := strings.Split(tag(record, "t"), ":")
	identity := v.Identifier[strings.LastIndexByte(v.Identifier, '@')+1:]
	return slices.Contains(flags, "y") || slices.Contains(flags, "s") && !strings.EqualFold(identity, v.Domain)
}
