package remote_test

import (
	"net"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/remote"
)

func TestAnApplicantOnTheInternetCannotAimAProbeInward(t *testing.T) {
	authority, applicant := authoritytest.Key("authority"), authoritytest.Key("applicant")
	inside, err := net.Listen("tcp", "127.0.0.1:0")
	authoritytest.Check(t, err)
	defer inside.Close()
	go remote.AnswerProbes(inside, applicant)
	_, port, _ := net.SplitHostPort(inside.Addr().String())
	for caller, reaches := range map[string]bool{"203.0.113.7:4000": false, "[2001:db8::1]:4000": false, "127.0.0.1:4000": true, "10.1.2.3:4000": true} {
		for _, host := range []string{"127.0.0.1", "localhost", "::ffff:127.0.0.1"} {
			err := remote.Probe(remote.WithCaller(t.Context(), caller), authority, applicant.Public(), net.JoinHostPort(host, port))
			if (err == nil) != reaches {
				t.Errorf("an applicant at %s names %s: %v", caller, host, err)
			}
		}
	}
}
