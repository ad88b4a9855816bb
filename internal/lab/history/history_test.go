package history

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

var header = Header{Nodes: 2, Keys: make([][32]byte, 2), Epoch: time.Second, Hold: 2, Zero: time.Unix(100, 0).UTC()}

// record adds one record of every kind, about one peer and one item.
func record(r *Recorder, peer int, fingerprint string) {
	item, a := r.Item("stamp", fingerprint), Answer{Peer: peer, Sent: 1, Received: 2, Code: 200, Epoch: 3}
	r.Offer(Offer{1, item, []int{peer}})
	r.Attack(Attack{Kind: "silent", By: []int{peer}})
	r.Fault(Fault{Kind: Kill, Peers: []int{peer}})
	r.Trouble(Trouble{To: 1, Peers: []int{peer}})
	r.Answer(a)
	r.Post(Post{a, []ItemID{item}, []ItemID{item}})
	r.List(List{a, true, r.Entries([]Listed{{fingerprint, "stamp", 4, 3, 0, false}, {"cc", "stamp", 5, 3, 0, true}})})
	r.Lookup(Lookup{a, "popular", Entry{item, 4, 3, 0, true}, false})
	r.Status(Status{Answer: a, Links: 1})
	r.Usage(Usage{Peer: peer, CPU: 1})
	r.Report(Report{Answer: a, Item: item})
	r.Tally(Tally{Answer: a, Item: item})
	r.Audit(Audit{Report{Answer: a, Item: item}, []Tally{{Answer: a, Item: item}}, 2})
	r.Watched(9)
}

// twoFrames returns a file, the length of its first frame, and its history.
func twoFrames(t testing.TB) (file []byte, first int, h *History) {
	var out bytes.Buffer
	r := NewRecorder(header)
	for peer, fingerprint := range []string{"aa", "bb"} {
		first = out.Len()
		record(r, peer, fingerprint)
		if err := r.Flush(&out); err != nil {
			t.Fatal(err)
		}
	}
	return out.Bytes(), first, r.History()
}

func TestFileHoldsEveryRecord(t *testing.T) {
	file, _, want := twoFrames(t)
	got, err := Read(bytes.NewReader(file))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("read %+v, %v; want %+v", got, err, want)
	}
}

func TestTornFile(t *testing.T) {
	file, first, _ := twoFrames(t)
	for _, size := range []int{first, first + 3, len(file) - 1} {
		if h, err := Read(bytes.NewReader(file[:size])); err != nil || len(h.Offers) != 1 {
			t.Errorf("%d of %d bytes: %v; want the first frame alone", size, len(file), err)
		}
	}
	if _, err := Read(bytes.NewReader(file[:first-1])); err == nil {
		t.Error("read a file with no whole frame")
	}
}

func TestMergeEqualsOneRecorder(t *testing.T) {
	_, _, want := twoFrames(t)
	a, b := NewRecorder(header), NewRecorder(header)
	record(a, 0, "aa")
	record(b, 1, "bb")
	got, err := Merge(a.History(), b.History())
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("merged %+v, %v; want %+v", got, err, want)
	}
	other := header
	other.Network[0] = 1
	if _, err := Merge(got, NewRecorder(other).History()); err == nil {
		t.Error("merged the histories of two networks")
	}
}

func TestMergeJoinsPartitions(t *testing.T) {
	machine := func(late Time) *History {
		return &History{Header: header, Faults: []Fault{
			{10 + late, 11 + late, Partition, nil, [][]int{{0}, {1}}},
			{20 + late, 21 + late, Heal, nil, nil},
			{30 + late, 31 + late, Heal, nil, nil},
		}}
	}
	got, err := Merge(machine(0), machine(3))
	want := machine(0).Faults
	for i := range want {
		want[i].Done += 3
	}
	if err != nil || !reflect.DeepEqual(got.Faults, want) {
		t.Fatalf("merged %+v, %v; want %+v", got.Faults, err, want)
	}
}

func FuzzRead(f *testing.F) {
	file, _, _ := twoFrames(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		if h, err := Read(bytes.NewReader(file)); err == nil {
			h.renumber(NewRecorder(h.Header)) // indexes by every id in the file
		}
	})
}
