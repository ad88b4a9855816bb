//go:build mail

package ops

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/authority/service"
)

// Of five members, one has gone, and one runs with a wrong address for the only authority. That is then rebooted.
func TestAnAuthorityGoesByWhatItsMembersTellIt(t *testing.T) {
	t.Parallel()
	s, cards := site{t, t.TempDir(), "127.252.251.2"}, "authority/card.json"
	s.await(".", "tallyfold keygen --dir authority --role authority --address HOST:7500")
	config, err := service.ReadConfig(s.dir + "/authority")
	must(t, err)
	config.Gap.Duration, config.Absence.Duration = 0, 24*time.Second
	must(t, service.WriteConfig(s.dir+"/authority", config))
	for i := range 5 {
		s.await(".", "tallyfold keygen --dir n%d --address HOST:742%[1]d", i)
		cards += fmt.Sprintf(" n%d/card.json", i)
	}
	link := s.await(`tallyfold:\S+`, "tallyfold init --out network --epoch 3s %s", cards)
	killAuthority := s.start("tallyfold authority run --network network")
	s.await("Roster 1", "tallyfold authority status")
	var kill func()
	for i := range 4 {
		kill = s.start("tallyfold join --dir n%d --api HOST:761%[1]d %s", i, link)
	}
	s.await(".", "tallyfold status --wait 1m --api HOST:7613")
	kill()
	cutOff, err := remote.OpenFolder(s.dir + "/n3")
	must(t, err)
	wrong := remote.Contact{Key: cutOff.Policy().Authorities[0], Address: s.host + ":1", Date: time.Now().Add(time.Hour).Unix()}
	must(t, remote.WriteDirectory(cutOff.Dir, []remote.Contact{wrong}))
	s.start("tallyfold run --dir n3")
	cutAt := time.Now()

	s.await("Roster 2 has 4 peers", "tallyfold authority status")
	for time.Since(cutAt) < config.Absence.Duration*3/2 {
		if absent := s.await(`(?s).+`, "tallyfold authority absent"); strings.Contains(absent, "drop") {
			t.Fatalf("it votes to drop a member that runs:\n%s", absent)
		}
		time.Sleep(time.Second)
	}
	if !strings.Contains(read(t, cutOff.Dir+"/authorities.json"), wrong.Address+`"`) {
		t.Fatal("the test's setting failed: the member has found the authority")
	}

	killAuthority()
	memos, _ := filepath.Glob(s.dir + "/tallyfold-authority-*")
	must(t, os.Remove(memos[0]))
	s.start("tallyfold authority run")
	s.await("(?s)Roster 2 has 4 peers.*does not vote yet", "tallyfold authority status")
	s.await(".", "tallyfold authority vote size planned_mail=20")
	s.await("Roster 3 has 4 peers", "tallyfold authority status")
}
