package cut

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// Filter drops packets in the kernel, with nftables. It takes root.
//
// Each partition is a table of its own, so packets cost nothing extra while
// there is none. The table is owned by an nft process that reads from us: when
// we end, however we end, so does it, and the kernel removes the table.
type Filter struct {
	// Here, if set, says which sources are on this machine.
	Here  func(Source) bool
	table *table
}

// NewFilter returns an error if this process cannot make such tables.
func NewFilter() (*Filter, error) {
	probe, err := install(nil, nil)
	if err != nil {
		return nil, err
	}
	return &Filter{}, probe.remove()
}

// Cut implements Cutter.
func (f *Filter) Cut(sides [][]Source) error {
	var next *table
	if len(sides) > 0 {
		var err error
		if next, err = install(sides, f.Here); err != nil {
			return err
		}
	}
	// The old table goes last, so that a pair cut by both has no moment of contact.
	old := f.table
	if f.table = next; old == nil {
		return nil
	}
	return old.remove()
}

// Close implements Cutter.
func (f *Filter) Close() error { return f.Cut(nil) }

type table struct {
	owner    *exec.Cmd
	commands io.Closer
}

func install(sides [][]Source, here func(Source) bool) (*table, error) {
	name := "tallylab_" + rand.Text()
	rules, err := os.CreateTemp("", name)
	if err != nil {
		return nil, err
	}
	defer os.Remove(rules.Name())
	_, err = rules.WriteString(ruleset(name, sides, here))
	if err := errors.Join(err, rules.Close()); err != nil {
		return nil, err
	}

	owner := exec.Command("nft", "--interactive")
	owner.Env = append(os.Environ(), "HOME=/nonexistent")   // Or it keeps a history there.
	owner.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for us to handle.
	commands, inErr := owner.StdinPipe()
	answers, outErr := owner.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	owner.Stderr = owner.Stdout
	if err := owner.Start(); err != nil {
		return nil, fmt.Errorf("starting nftables: %w", err)
	}
	t := &table{owner, commands}

	// nft says nothing on success, so we ask for something whose answer shows it.
	fmt.Fprintf(commands, "include %q\nlist counter ip %s installed\n", rules.Name(), name)
	answer, _ := bufio.NewReader(answers).ReadString('\n')
	if !strings.HasPrefix(answer, "table ip "+name) {
		return nil, errors.Join(fmt.Errorf("nftables refused our table: %q", strings.TrimSpace(answer)), t.remove())
	}
	return t, nil
}

func (t *table) remove() error { return errors.Join(t.commands.Close(), t.owner.Wait()) }

// ruleset drops on input, because a drop on output is reported to the sender.
// So in a network across machines each drops what comes to its own nodes.
func ruleset(name string, sides [][]Source, here func(Source) bool) string {
	var text strings.Builder
	fmt.Fprintf(&text, "table ip %s {\nflags owner\ncounter installed {\n}\nchain input {\ntype filter hook input priority filter\n", name)
	for i, side := range sides {
		others := slices.Concat(slices.Concat(sides[:i]...), slices.Concat(sides[i+1:]...))
		others = slices.DeleteFunc(others, func(s Source) bool { return here != nil && !here(s) })
		if len(side) > 0 && len(others) > 0 {
			fmt.Fprintf(&text, "%s %s drop\n", match("saddr", "sport", side), match("daddr", "dport", others))
		}
	}
	return text.String() + "}\n}\n"
}

// match is the condition that one end of a packet is among some sources.
func match(address, port string, sources []Source) string {
	names := make([]string, len(sources))
	for i, s := range sources {
		if names[i] = s.Address.String(); s.FirstPort != 0 {
			names[i] += fmt.Sprint(" . ", s.FirstPort)
		}
	}
	key := "ip " + address
	if sources[0].FirstPort != 0 {
		key += fmt.Sprintf(" . tcp %s & %#x", port, ^uint16(BlockPorts-1))
	}
	return key + " { " + strings.Join(names, ", ") + " }"
}
