package compare

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"tallyfold.org/tallyfold/internal/lab/cores"
)

// rival is one central server, which all relays use.
type rival struct {
	protocol
	dir, address string
	programs     []*exec.Cmd
}

// rivalStarter returns a contestant's start, given how to launch its programs.
func rivalStarter(p protocol, launch func(ctx context.Context, r *rival, cores int) error) starter {
	return func(ctx context.Context, s setting) (system, error) {
		r := &rival{protocol: p}
		err := r.prepare()
		if err == nil {
			err = launch(ctx, r, s.cores)
		}
		if err == nil {
			err = await(ctx, "an answer", func() bool { return r.lookup(ctx, 0, digest{}) == clean })
		}
		if err != nil {
			log, _ := os.ReadFile(filepath.Join(r.dir, "log"))
			return nil, errors.Join(fmt.Errorf("%w\n%s", err, log), r.Close())
		}
		return r, nil
	}
}

func (r *rival) prepare() (err error) {
	if r.dir, err = os.MkdirTemp("", "tallylab-"); err != nil {
		return err
	}
	// Rspamd wants the port for TCP too. No other lab uses 127.253.0.0/16.
	d := newDigest()
	l, err := net.Listen("tcp4", fmt.Sprintf("127.253.%d.%d:0", d[0], 1+d[1]%250))
	if err != nil {
		return err
	}
	r.address = l.Addr().String()
	return l.Close()
}

func (r *rival) run(program string, args ...string) error {
	log, err := os.OpenFile(filepath.Join(r.dir, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = r.dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("%w; install Debian's pyzor, python3-gdbm, python3-redis, rspamd and redis-server", err)
	}
	r.programs = append(r.programs, cmd)
	return nil
}

// redis keeps nothing on disk, and is reached by a Unix socket: both make it faster.
func (r *rival) redis(ctx context.Context) (socket string, err error) {
	socket = filepath.Join(r.dir, "redis.sock")
	if err := r.run("redis-server", "--port", "0", "--unixsocket", socket, "--save", ""); err != nil {
		return "", err
	}
	return socket, await(ctx, "Redis", func() bool {
		conn, err := net.Dial("unix", socket)
		return err == nil && conn.Close() == nil
	})
}

// pyzord logs no requests, and has its default access rules.
func (r *rival) pyzord(storage ...string) error {
	host, port, _ := net.SplitHostPort(r.address)
	return r.run("pyzord", append([]string{"--homedir", r.dir, "--address", host, "--port", port}, storage...)...)
}

func pyzordOnGDBM(_ context.Context, r *rival, _ int) error {
	return r.pyzord("--database-engine", "gdbm", "--dsn", filepath.Join(r.dir, "digests"))
}

// pyzordOnRedis is the only way in which pyzord can use several cores.
func pyzordOnRedis(ctx context.Context, r *rival, cores int) error {
	socket, err := r.redis(ctx)
	if err != nil {
		return err
	}
	return r.pyzord("--database-engine", "redis", "--dsn", socket+",,,0", "--pre-fork", strconv.Itoa(max(cores, 2)))
}

// rspamdConfig has nothing but fuzzy storage. Every relay may write, or none could add to the count.
const rspamdConfig = `
options { pidfile = "%[1]s/pid"; tempdir = "%[1]s"; hs_cache_dir = "%[1]s"; disable_hyperscan = true; dns { nameserver = ["127.0.0.1"]; } }
logging { type = "console"; level = "error"; }
worker "fuzzy" { bind_socket = "%[2]s"; count = %[3]d; allow_update = ["127.0.0.0/8"]; expire = 90d; sync = 1s; %[4]s }
`

func (r *rival) rspamd(workers int, storage string) error {
	config := filepath.Join(r.dir, "rspamd.conf")
	if err := os.WriteFile(config, fmt.Appendf(nil, rspamdConfig, r.dir, r.address, workers, storage), 0o644); err != nil {
		return err
	}
	return r.run("rspamd", "--no-fork", "--insecure", "--config", config, "--var", "DBDIR="+r.dir)
}

func rspamdOnSQLite(_ context.Context, r *rival, cores int) error {
	return r.rspamd(cores, fmt.Sprintf(`backend = "sqlite"; hashfile = "%s/digests";`, r.dir))
}

// rspamdOnRedis leaves a core to Redis, if there are several.
func rspamdOnRedis(ctx context.Context, r *rival, cores int) error {
	socket, err := r.redis(ctx)
	if err != nil {
		return err
	}
	return r.rspamd(max(cores-1, 1), fmt.Sprintf(`backend = "redis"; servers = "%s";`, socket))
}

func (r *rival) port() (protocol, string) { return r.protocol, r.address }

func (r *rival) processes() (server, rest []int) {
	return slices.DeleteFunc(cores.Numbered("/proc"), func(pid int) bool {
		group, _ := syscall.Getpgid(pid)
		return !slices.ContainsFunc(r.programs, func(p *exec.Cmd) bool { return p.Process.Pid == group })
	}), nil
}

func (r *rival) sightings(context.Context) (int, error) { return 0, nil }

func (r *rival) receive(ctx context.Context, _ int, digests ...digest) error {
	if r.programs == nil {
		return errors.New("the server is dead")
	}
	for _, d := range digests {
		if err := await(ctx, "a report to be taken", func() bool { return askOnce(r.protocol, r.address, report, d) != failed }); err != nil {
			return err
		}
	}
	return nil
}

func (r *rival) lookup(_ context.Context, _ int, d digest) outcome {
	return askOnce(r.protocol, r.address, check, d)
}

func (r *rival) lie(liars []int, framed, buried digest) error {
	for range len(liars) * spamAssassinHit {
		askOnce(r.protocol, r.address, report, framed)
		askOnce(r.protocol, r.address, retract, buried)
	}
	return nil
}

func (r *rival) kill() error {
	for _, p := range r.programs {
		_ = syscall.Kill(-p.Process.Pid, syscall.SIGKILL) // It may have ended by itself.
		_ = p.Wait()
	}
	r.programs = nil
	return nil
}

func (r *rival) Close() error { return errors.Join(r.kill(), os.RemoveAll(r.dir)) }
