package milter

import (
	"fmt"
	"strconv"
	"strings"

	"tallyfold.org/tallyfold/client"
)

// A header begins with one of a node's statuses, or with one of these.
const (
	statusAllowed     = "allowed"
	statusUncounted   = "uncounted"
	statusUnavailable = "unavailable" // The node gave no answer in time.
)

// Why a message is uncounted.
const (
	reasonEmpty    = "empty"
	reasonTooLarge = "too_large"
	reasonBusy     = "busy"
	reasonNoScheme = "no_scheme" // The network accepts none that fits it.
	reasonFault    = "fault"
)

// outcome is what is done with a message, and why.
type outcome struct {
	client.Item
	action Action
	signer string
	// reason is why it is uncounted, or the kind of entry that allows it.
	reason string
}

func withStatus(status string) outcome {
	return outcome{Item: client.Item{Verdict: client.Verdict{Status: status}}, action: Header}
}

func uncounted(reason string) outcome {
	o := withStatus(statusUncounted)
	o.reason = reason
	return o
}

// String returns the value of the message's header.
func (o outcome) String() string {
	fields := []string{o.Status}
	for _, f := range [][2]string{
		{"reason", o.reason}, {"scheme", o.Scheme}, {"count", strconv.Itoa(o.Count)},
		{"epoch", strconv.FormatUint(o.Epoch, 10)}, {"signer", o.signer}, {"fingerprint", o.Fingerprint},
	} {
		if f[1] != "" && f[1] != "0" {
			fields = append(fields, f[0]+"="+f[1])
		}
	}
	return strings.Join(fields, "; ")
}

// refusal tells a sender enough for the postmaster to look the listing up.
func (o outcome) refusal() string {
	return fmt.Sprintf("This message is listed as bulk mail (Tallyfold %s %s)", o.Scheme, o.Fingerprint)
}

// gravity orders the outcomes of a message's items. The gravest is the message's.
func (o outcome) gravity() int {
	return map[Action]int{Defer: 10, Reject: 20}[o.action] +
		map[string]int{client.NotPopular: 1, statusUnavailable: 2, client.Stale: 3, client.Popular: 4, statusAllowed: 100}[o.Status]
}
