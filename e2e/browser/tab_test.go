//go:build mail

package browser

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
)

const (
	patience = 2 * time.Minute
	// stuck ends a browser that hangs, well ahead of go test's own limit.
	stuck = 10 * time.Minute

	wide, narrow, tall = 1200, 320, 800
)

var screenshots = flag.String("screenshots", "", "save pictures of the pages in this `folder`")

// tab is a browser of its own, whose methods fail the test. So does any exception
// in a page, or anything that its content security policy has to block.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func open(t *testing.T, url string) tab {
	t.Helper()
	ctx, giveUp := context.WithTimeout(context.Background(), stuck)
	ctx, stop := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.DisableGPU, chromedp.NoSandbox, chromedp.Flag("no-proxy-server", true))...)
	ctx, closeTab := chromedp.NewContext(ctx)
	var console sync.WaitGroup
	t.Cleanup(func() {
		closeTab()
		stop()
		giveUp()
		console.Wait()
	})
	b := tab{t, ctx}
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(wide, tall)); err != nil {
		t.Fatalf("starting Chromium: %v; `make test-mail` installs it", err)
	}
	messages := chromedp.Console(ctx)
	console.Go(func() {
		for m, err := range messages {
			// Requests fail whenever a test stops a node.
			if err == nil && (m.IsException() || m.Type == chromedp.ConsoleError && m.Source != "network") {
				t.Errorf("the browser's console has %v", m)
			}
		}
	})
	b.do(chromedp.Navigate(url))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	must(b.t, chromedp.Do(b.ctx, steps...))
}

func (b tab) click(selector string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

func (b tab) press(keys string) {
	b.t.Helper()
	b.do(chromedp.KeyEvent(keys))
}

// eval returns a JavaScript expression's value, as a string.
func (b tab) eval(expression string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
	must(b.t, err)
	return value
}

// await waits until an expression's value matches a pattern.
func (b tab) await(expression, pattern string) {
	b.t.Helper()
	want := regexp.MustCompile(pattern)
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		got := b.eval(expression)
		if want.MatchString(got) {
			return
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("%s is %q, want %s. The page says:\n%s", expression, got, pattern, b.eval("document.body.innerText"))
		}
	}
}

// see waits until an element is on show with a text that matches a pattern.
func (b tab) see(selector, pattern string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`((e) => e?.checkVisibility() ? e.innerText : "(not on show)")(document.querySelector(%q))`, selector), pattern)
}

// count waits until there are so many such elements.
func (b tab) count(selector string, want int) {
	b.t.Helper()
	b.await(fmt.Sprintf("document.querySelectorAll(%q).length", selector), fmt.Sprintf("^%d$", want))
}

// look checks that the page fits both a wide screen and a narrow, dark one.
func (b tab) look(name string) {
	b.t.Helper()
	b.lookAt(name+"-narrow", narrow, "dark")
	b.lookAt(name, wide, "light")
}

func (b tab) lookAt(name string, width int64, scheme string) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
	})
	must(b.t, err)
	b.do(chromedp.EmulateViewport(width, tall))
	b.await("[document.documentElement, ...document.querySelectorAll('.card')].some((e) => e.scrollWidth > e.clientWidth)", "false")
	if *screenshots == "" {
		return
	}
	b.await("document.getAnimations().length", "^0$")
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	must(b.t, err)
	must(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
