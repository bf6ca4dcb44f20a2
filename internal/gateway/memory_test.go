package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
)

func TestLargeReadsWaitOnlyForTheirOwnTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPools(1 << 30)
		read := func(tenant string, size uint64) (*account, error) {
			ctx, a := withAccount(t.Context(), p, tenant)
			return a, makeRoom(ctx, size)
		}
		first, _ := read("noisy", maxRead)
		_, _ = read("noisy", maxRead)
		if _, err := read("noisy", maxRead); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("a third read got %v", err)
		}
		if _, err := read("noisy", batchBytes); err != nil {
			t.Errorf("a small read: %v", err)
		}
		quiet, err := read("quiet", maxRead)
		if quiet.release(forRequests); err != nil {
			t.Errorf("another tenant's read: %v", err)
		}
		go first.release(forRequests)
		if _, err := read("noisy", maxRead); err != nil {
			t.Errorf("after one had ended: %v", err)
		}
	})
}

func TestRequestsAndAnswersThatHaveNoRoomAreTurnedAway(t *testing.T) {
	p := newPools(8 << 20)
	handler := metered(p, connect.NewUnaryHandlerSimple("/echo", func(_ context.Context, request *api.KeyRequest) (*api.KeyRequest, error) {
		return request, nil
	}, connect.WithInterceptors(meter{})))
	served := make(chan struct{}, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, &caller{tenant: "red"})))
		served <- struct{}{}
	}))
	defer server.Close()
	for _, option := range []connect.ClientOption{connect.WithProtoJSON(), connect.WithSendGzip(), connect.WithGRPCWeb()} {
		client := connect.NewClient[api.KeyRequest, api.KeyRequest](server.Client(), server.URL+"/echo", option)
		echo := func(size int) error {
			_, err := client.CallUnary(t.Context(), connect.NewRequest(&api.KeyRequest{Key: strings.Repeat("k", size)}))
			<-served
			return err
		}
		for _, u := range []use{forRequests, forAnswers} {
			p[u].Force("red", 450<<10)
			if err := echo(100 << 10); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("with no room for use %d: %v", u, err)
			} else if err := echo(1); err != nil {
				t.Errorf("a small call: %v", err)
			}
			p[u].Give("red", 450<<10)
			if err := echo(2 << 20); err != nil { // which takes empty pools
				t.Errorf("with room: %v", err)
			}
		}
	}
}
