package bench

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/base/sleep"
)

const (
	// meetWithin is how long the parts wait for each other to start.
	meetWithin  = 5 * time.Minute
	greetWithin = 5 * time.Second
)

// Team is the processes that share one trace. The first part leads: it has a link to each of the others, and they to it.
// They exchange only results and word of when to go on. Each takes what to do from its own command line.
type Team struct {
	links []*link
}

// link is a connection to another part. Gob would be quicker, but its initialiser adds a tenth to every agent's start.
type link struct {
	part    int
	conn    net.Conn
	encoder *json.Encoder
	decoder *json.Decoder
}

func newLink(conn net.Conn, part int) *link {
	return &link{part, conn, json.NewEncoder(conn), json.NewDecoder(conn)}
}

func (l *link) send(ctx context.Context, message any) error {
	defer context.AfterFunc(ctx, func() { l.conn.Close() })()
	return l.explain(ctx, l.encoder.Encode(message))
}

func (l *link) receive(ctx context.Context, message any) error {
	defer context.AfterFunc(ctx, func() { l.conn.Close() })()
	return l.explain(ctx, l.decoder.Decode(message))
}

func (l *link) explain(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("part %d has stopped, or cannot be reached; see its own output: %w", l.part+1, err)
}

// Close ends the links. A nil team has none.
func (t *Team) Close() {
	for i := 0; t != nil && i < len(t.links); i++ {
		t.links[i].conn.Close()
	}
}

// each calls visit for all the links at once, until one fails.
func (t *Team) each(ctx context.Context, visit func(context.Context, *link) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := 0; t != nil && i < len(t.links); i++ {
		group.Go(func() error { return visit(ctx, t.links[i]) })
	}
	return group.Wait()
}

// share returns the number of this part, and of the parts that divide the loading and the checking.
func (b *Bench) share() (part, parts int) {
	if b.Team == nil {
		return 0, 1
	}
	return b.Part, b.Parts
}

// Leads reports whether this process is the one that judges.
func (b *Bench) Leads() bool { return b.Team == nil || b.Part == 0 }

// assemble returns once every part has called it.
func (b *Bench) assemble(ctx context.Context) error {
	hear := func(ctx context.Context, l *link) error { return l.receive(ctx, new(bool)) }
	tell := func(ctx context.Context, l *link) error { return l.send(ctx, true) }
	if !b.Leads() {
		hear, tell = tell, hear
	}
	if err := b.Team.each(ctx, hear); err != nil {
		return err
	}
	return b.Team.each(ctx, tell)
}

// greeting is a part's first message, once it has shown that it holds the token.
type greeting struct {
	Part int
	// Plan is what it was asked to do.
	Plan string
}

// Meet forms the team. The first part listens at the address, and the others call it. All need the same token.
func (b *Bench) Meet(ctx context.Context, address, token string) (err error) {
	header, err := json.Marshal(b.Source.Header())
	if err != nil {
		return err
	}
	settings, err := json.Marshal(b.Settings)
	if err != nil {
		return err
	}
	own := greeting{b.Part, fmt.Sprintf("%d parts of %s, with the header %.4x", b.Parts, settings, sha256.Sum256(header))}
	ctx, cancel := context.WithTimeoutCause(ctx, meetWithin, fmt.Errorf("the parts did not all meet at %s in %v", address, meetWithin))
	defer cancel()
	if b.Team = new(Team); b.Part == 0 {
		err = b.host(ctx, address, token, own)
	} else {
		err = b.join(ctx, address, token, own)
	}
	if err != nil {
		return err
	}
	return b.assemble(ctx)
}

func proof(token string, challenge []byte) []byte {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write(append([]byte("branchyard bench "), challenge...))
	return mac.Sum(nil)
}

func (b *Bench) host(ctx context.Context, address, token string, own greeting) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	b.say("waiting at %s for %d more parts", listener.Addr(), b.Parts-1)
	for seen := map[int]bool{0: true}; len(seen) < b.Parts; {
		conn, err := listener.Accept()
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		if !holdsToken(conn, token) {
			b.say("turned away %s, which does not have the same token", conn.RemoteAddr())
			conn.Close()
			continue
		}
		l, other := newLink(conn, 0), greeting{}
		b.Team.links = append(b.Team.links, l)
		if err := l.receive(ctx, &other); err != nil {
			return err
		}
		if other.Plan != own.Plan {
			return fmt.Errorf("part %d was asked for %s, and part 1 for %s", other.Part+1, other.Plan, own.Plan)
		}
		if seen[other.Part] {
			return fmt.Errorf("part %d was started twice", other.Part+1)
		}
		l.part, seen[other.Part] = other.Part, true
	}
	return nil
}

func holdsToken(conn net.Conn, token string) bool {
	challenge, answer := make([]byte, sha256.Size), make([]byte, sha256.Size)
	rand.Read(challenge)
	deadlineErr := conn.SetDeadline(time.Now().Add(greetWithin))
	_, writeErr := conn.Write(challenge)
	_, readErr := io.ReadFull(conn, answer)
	return errors.Join(deadlineErr, writeErr, readErr, conn.SetDeadline(time.Time{})) == nil && hmac.Equal(answer, proof(token, challenge))
}

func (b *Bench) join(ctx context.Context, address, token string, own greeting) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		b.say("waiting for part 1: %v", err)
	}
	for ; err != nil; conn, err = new(net.Dialer).DialContext(ctx, "tcp", address) {
		if !sleep.For(ctx, askAgainAfter) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	l, challenge := newLink(conn, 0), make([]byte, sha256.Size)
	b.Team.links = []*link{l}
	if _, err = io.ReadFull(conn, challenge); err == nil {
		_, err = conn.Write(proof(token, challenge))
	}
	if err != nil {
		return l.explain(ctx, err)
	}
	return l.send(ctx, own)
}
