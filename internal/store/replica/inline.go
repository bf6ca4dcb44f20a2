package replica

import (
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Inline answers an InlineRequest.
func (r *Replica) Inline(request *pb.InlineRequest) (*pb.InlineReply, error) {
	reply := &pb.InlineReply{}
	for i, size := 0, 0; i < len(request.Bodies) && size < storeapi.PageSize; i++ {
		read := r.inlineFile
		if request.Bodies[i].Run != "" {
			read = r.inlineOfRun
		}
		data, err := read(request.Bodies[i], request.Index)
		if err != nil {
			return nil, err
		}
		reply.Data, size = append(reply.Data, data), size+len(data)
	}
	return reply, nil
}

func (r *Replica) inlineFile(body *pb.InlineRequest_Body, _ uint64) (data []byte, err error) {
	for {
		page, err := r.Read(&pb.ReadRequest{Path: body.Path, Version: body.Version, Offset: uint64(len(data)), Length: storeapi.PageSize})
		if data = append(data, page.GetData()...); err != nil || len(page.Data) < storeapi.PageSize {
			return data, err
		}
	}
}

func (r *Replica) inlineOfRun(body *pb.InlineRequest_Body, index uint64) ([]byte, error) {
	reply, err := r.Receipt(&pb.ReceiptRequest{Run: body.Run, Index: index})
	switch end := reply.GetEnd(); {
	case end.GetCollected():
		return nil, storeapi.ErrCollected
	case body.KeptChanges:
		return end.GetKeptChanges().GetInline(), err
	default:
		return end.GetOutput().GetInline(), err
	}
}
