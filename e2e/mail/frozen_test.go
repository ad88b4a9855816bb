//go:build mail

package mail

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/smtp"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func largeMessage() string {
	return "Content-Type: application/zip\nContent-Transfer-Encoding: base64\n" + letter("choir.example", 0, strings.Repeat(strings.Repeat("A", 76)+"\n", 120_000))
}

// whileTheMilterIsFrozen offers a message that is larger than a socket's buffers. The guide promises 6 s.
func whileTheMilterIsFrozen(t *testing.T, start func(scanPort string) (offer func(message string) error)) {
	const most = 40 * time.Second
	port := freeAddress(t)
	milter := startDaemon(t, "tallyfold", "milter", "--api", freeAddress(t), "--listen", freeAddress(t), "--scan", port)
	awaitListening(t, port)
	offer := start(port)
	large := largeMessage()
	must(t, offer(large))

	must(t, milter.signal(syscall.SIGSTOP))
	done := make(chan error, 1)
	go func() { done <- offer(large) }()
	select {
	case err := <-done:
		must(t, err)
	case <-time.After(most):
		must(t, milter.signal(syscall.SIGCONT))
		thawed := time.Now()
		err := <-done
		t.Errorf("a message of 9 MB was still held after %v; it went on %v after the milter was thawed (%v)", most, time.Since(thawed).Round(time.Second/10), err)
	}
}

func TestEximGoesOnWhileTheMilterIsFrozen(t *testing.T) {
	t.Parallel()
	whileTheMilterIsFrozen(t, func(scanPort string) func(string) error {
		r := eximBefore(t, scanPort)
		return func(message string) error {
			return smtp.SendMail(r.smtp, nil, "office@choir.example", []string{"reader@" + r.domain}, []byte(message))
		}
	})
}

func TestSpamAssassinGoesOnWhileTheMilterIsFrozen(t *testing.T) {
	t.Parallel()
	whileTheMilterIsFrozen(t, func(scanPort string) func(string) error {
		site := spamAssassinSite(t)
		installContrib(t, "spamassassin/*.*", site, contribScanPort, scanPort)
		putFile(t, site, "score.cf", "use_pyzor 0\n")
		return func(message string) error {
			_, err := run(t, message, "spamassassin", "--nocreate-prefs",
				"--siteconfigpath", site, "--configpath", filepath.Join(site, "rules"), "--prefspath", filepath.Join(site, "none"))
			return err
		}
	})
}

// A check that the milter is alive, made just before, would not help here.
func TestEximGoesOnIfTheMilterFreezesWithinAMessage(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", freeAddress(t))
	must(t, err)
	t.Cleanup(func() { l.Close() })
	go http.Serve(l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			<-t.Context().Done()
		}
	}))
	r := eximBefore(t, l.Addr().String())
	done := make(chan error, 1)
	go func() {
		done <- smtp.SendMail(r.smtp, nil, "office@choir.example", []string{"reader@" + r.domain}, []byte(largeMessage()))
	}()
	select {
	case err := <-done:
		must(t, err)
	case <-time.After(40 * time.Second):
		t.Fatal("a message of 9 MB is still held")
	}
	if got := ourHeader.FindString(r.collect(1)[0]); got != "X-Tallyfold: unavailable" {
		t.Error(got)
	}
	// Or a process that holds the whole message would be left for each.
	eventually(t, func() error {
		commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, path := range commands {
			if command, _ := os.ReadFile(path); strings.Contains(string(command), filepath.Join(r.dir, "tallyfold-courier.pl")) {
				return fmt.Errorf("still running: %q", command)
			}
		}
		return nil
	})
}

func TestRspamdWaitsForNoReport(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", freeAddress(t))
	must(t, err)
	t.Cleanup(func() { l.Close() })
	reports := make(chan context.Context, 9)
	go http.Serve(l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if io.Copy(io.Discard, r.Body); r.URL.Path == "/spam" {
			reports <- r.Context()
			<-r.Context().Done()
		}
	}))
	rspamdThatReports(t, l.Addr().String())("X-Score: 20\n" + letter("watches.example", 0, pitch))
	select {
	case report := <-reports:
		if time.Sleep(time.Second / 2); report.Err() != nil {
			t.Error("the message was held until its report timed out")
		}
	case <-time.After(patience):
		t.Error("nothing was reported")
	}
}
