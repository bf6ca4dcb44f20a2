package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// delay holds all that a host sends for 20 to 200 ms. One packet in a hundred comes twice, and one comes later still.
//
// Not every kernel has netem. So the host's packets are routed into one tunnel device, and this process writes them
// into another beside the bridge, from which they are forwarded.
func delay(b *testBed, h *host) func() {
	lag := time.Duration(20+b.random.IntN(180)) * time.Millisecond
	fmt.Println("   ", h.name, "by", lag)
	name := b.newTable()
	entrance, exit := openTunnel(name+"in"), openTunnel(name+"out")
	run("ip", "link", "set", name+"out", "up")
	run("ip", "link", "set", name+"in", "netns", strconv.Itoa(h.holder))
	run("sysctl", "-q", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf."+name+"out.rp_filter=0")
	h.run("sysctl", "-q", "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.eth0.rp_filter=0")
	h.run("ip", "link", "set", name+"in", "txqueuelen", "10000", "up")
	h.run("ip", "route", "add", "192.168.50.0/25", "dev", name+"in", "src", h.address)

	type packet struct {
		due  time.Time
		data []byte
	}
	line := make(chan packet, 1<<16)
	go func() {
		defer close(line)
		for {
			data := make([]byte, 1500)
			size, err := entrance.Read(data)
			if err != nil {
				return
			}
			line <- packet{time.Now().Add(lag), data[:size]}
		}
	}()
	go func() {
		defer exit.Close()
		for p := range line {
			time.Sleep(time.Until(p.due))
			send := func() { _, _ = exit.Write(p.data) } // a packet may be lost
			switch rand.IntN(100) {
			case 0:
				send()
				send()
			case 1:
				time.AfterFunc(10*time.Millisecond, send)
			default:
				send()
			}
		}
	}()
	return func() { must(entrance.Close()) } // the route goes with the device
}

func openTunnel(name string) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	must(err)
	request, err := unix.NewIfreq(name)
	must(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	return os.NewFile(uintptr(descriptor), name)
}
