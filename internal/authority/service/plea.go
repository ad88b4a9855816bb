package service

import (
	"net/http"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/node/pleas"
)

// givePlea serves what `clear --authority` has saved, so that it outlasts the loss of every member's disk.
func (s *service) givePlea(w http.ResponseWriter, r *http.Request) {
	if !s.isKnown(caller(r)) {
		http.Error(w, "only members may ask", http.StatusForbidden)
		return
	}
	http.ServeFile(w, r, filepath.Join(s.Dir, pleas.FileName))
}
