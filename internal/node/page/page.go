// Package page serves a node's status page out of the program itself.
//
// The page is static, and gets all that it shows from the public API, so it can
// show nothing that a client could not ask for. Its policy lets a browser load
// and call only this origin, run no inline script, and not show it in a frame.
package page

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
	"strings"
)

// The patterns at which to mount a page's handler.
const (
	Index  = "GET /{$}"
	Assets = "GET " + assetsPath + "{name}"
)

const assetsPath = "/page/"

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed shared status
var files embed.FS

// Status serves the status page.
func Status() http.Handler { return New(files, "status") }

// New serves index.html and its assets from a folder, along with the styles and
// scripts that all of Tallyfold's pages share.
func New(own fs.FS, folder string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, isAsset := strings.CutPrefix(r.URL.Path, assetsPath)
		if !isAsset {
			name = "index.html"
		}
		body, err := fs.ReadFile(own, folder+"/"+name)
		if err != nil {
			body, err = files.ReadFile("shared/" + name)
		}
		if err != nil {
			http.NotFound(w, r)
			return
		}
		h := w.Header()
		h.Set("Content-Type", contentType(name))
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache") // An upgraded node must not run old scripts.
		_, _ = w.Write(body)               // A failure means that the client has left.
	})
}

// contentType does not ask package mime, whose answers depend on the machine.
func contentType(name string) string {
	switch path.Ext(name) {
	case ".js":
		return "text/javascript; charset=utf-8"
	case ".css":
		return "text/css; charset=utf-8"
	case ".svg":
		return "image/svg+xml"
	}
	return "text/html; charset=utf-8"
}
