package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// callTimeout bounds one call, with the SDK's own tries.
const callTimeout = 2 * time.Minute

type s3Bucket struct {
	client         *s3.Client
	bucket, prefix string
}

func openS3(address *url.URL) (Bucket, error) {
	keys := aws.Credentials{
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
	if !keys.HasKeys() {
		return nil, errors.New("an archive in S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	query := address.Query()
	options := s3.Options{
		Region:      cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1"),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return keys, nil }),
		// Each object carries its own checksum, and not every server knows the SDK's.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if endpoint := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")); endpoint != "" {
		options.BaseEndpoint, options.UsePathStyle = &endpoint, true
	}
	for name := range query {
		var err error
		switch name {
		case "region", "endpoint":
		case "use_path_style":
			options.UsePathStyle, err = strconv.ParseBool(query.Get(name))
		default:
			err = errors.New("the options are endpoint, region and use_path_style")
		}
		if err != nil {
			return nil, fmt.Errorf("the URL's option %q: %w", name, err)
		}
	}
	prefix := strings.TrimPrefix(strings.Trim(address.Path, "/")+"/", "/")
	return &s3Bucket{s3.New(options), address.Host, prefix}, nil
}

func (b *s3Bucket) String() string {
	return (&url.URL{Scheme: "s3", Host: b.bucket, Path: strings.TrimSuffix(b.prefix, "/")}).String()
}

func (b *s3Bucket) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.bucket, Key: new(b.prefix + name), Body: bytes.NewReader(data)})
	return err
}

func (b *s3Bucket) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	object, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.bucket, Key: new(b.prefix + name)})
	if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, err
	}
	defer object.Body.Close()
	return io.ReadAll(object.Body)
}

func (b *s3Bucket) List(ctx context.Context, folder string) (names []string, err error) {
	prefix := b.prefix + folder
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.bucket, Prefix: &prefix, Delimiter: new("/")})
	for pages.HasMorePages() {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := pages.NextPage(ctx)
		if cancel(); err != nil {
			return nil, err
		}
		for _, inner := range page.CommonPrefixes {
			names = append(names, strings.TrimPrefix(aws.ToString(inner.Prefix), prefix))
		}
		for _, object := range page.Contents {
			names = append(names, strings.TrimPrefix(aws.ToString(object.Key), prefix))
		}
	}
	return names, nil
}

func (b *s3Bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.bucket, Key: new(b.prefix + name)})
	return err
}
