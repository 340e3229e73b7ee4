// SPDX-License-Identifier: GPL-2.0-only
// What crosses the radios in a simulation: layered video, which is made up, forwarded and counted here, and
// datagrams, of which only a number and a length travel.

#pragma once

#include "radios.h"

#include <cmath>
#include <tuple>
#include <vector>

namespace air
{

constexpr int PAYLOAD_BYTES = 1316, IPV4_UDP_BYTES = 28;
constexpr double IN_TIME_S = 1;
constexpr int FORWARDING_US = 50;

// Stands in for the start of a packet's IP header.
struct Label : Header
{
    struct
    {
        double sent;
        uint32_t id; // of a route, or of a datagram
        uint8_t layer, hop;
    } is{};

    TypeId GetInstanceTypeId() const override
    {
        static TypeId type = TypeId("Label").SetParent<Header>();
        return type;
    }

    uint32_t GetSerializedSize() const override { return sizeof is; }
    void Serialize(Buffer::Iterator at) const override { at.Write(reinterpret_cast<const uint8_t*>(&is), sizeof is); }
    void Print(std::ostream&) const override {}

    uint32_t Deserialize(Buffer::Iterator at) override
    {
        at.Read(reinterpret_cast<uint8_t*>(&is), sizeof is);
        return sizeof is;
    }
};

struct Hop
{
    int from, to; // radios
};

struct Arrival
{
    double t;
    int radio;
    uint32_t datagram;
};

struct Tally
{
    uint64_t sent = 0, got = 0;
};

class Traffic
{
  public:
    Time epoch;                                            // time 0
    std::vector<Arrival> arrivals;                         // of datagrams
    std::map<std::tuple<int, int, int>, Tally> tallies;    // by the second that it was sent in, stream and layer
    std::map<std::pair<int, int>, int> thinned;            // the layers that are forwarded, by stream and radio
    std::map<int, std::vector<int>> tids;                  // the priority of each layer, by radio
    std::set<int> dead;                                    // radios that carry nothing

    explicit Traffic(Radios& radios)
        : radios(radios)
    {
        radios.onReceive = [this](int radio, uint16_t type, Ptr<const Packet> packet) { Receive(radio, type, packet); };
    }

    double Now() const { return (Simulator::Now() - epoch).GetSeconds(); }

    // Packets that are under way keep to the route that they set out on.
    void SetRoute(int stream, std::vector<Hop> hops)
    {
        streams[stream].route = routes.size();
        routes.push_back({stream, std::move(hops)});
    }

    void SetLayer(int stream, int number, double kbps)
    {
        Layer& layer = streams[stream].layers[number];
        bool starts = layer.kbps == 0 && kbps > 0;
        layer.kbps = kbps;
        if (starts)
        {
            Plan(stream, number, uniform->GetValue());
        }
        else if (kbps == 0)
        {
            layer.next.Cancel();
        }
    }

    void SendDatagram(int from, int to, uint32_t id, int bytes, uint8_t tid)
    {
        Label label;
        label.is.id = id;
        Send({from, to}, label, bytes, CONTROL, tid);
    }

  private:
    struct Layer
    {
        double kbps = 0;
        EventId next;
    };

    struct Stream
    {
        uint32_t route = 0;
        std::map<int, Layer> layers;
    };

    struct Route
    {
        int stream;
        std::vector<Hop> hops;
    };

    Radios& radios;
    std::map<int, Stream> streams;
    std::deque<Route> routes;
    Ptr<UniformRandomVariable> uniform = CreateObject<UniformRandomVariable>();

    Tally& TallyOf(const Label& label)
    {
        return tallies[{int(std::floor(label.is.sent)), routes[label.is.id].stream, label.is.layer}];
    }

    void Plan(int stream, int number, double periods)
    {
        Layer& layer = streams[stream].layers[number];
        double period = PAYLOAD_BYTES * 8 / (layer.kbps * 1000);
        layer.next = Simulator::Schedule(Seconds(periods * period), &Traffic::Emit, this, stream, number);
    }

    // Gaps are jittered: equal periods would lock hidden senders into always, or never, colliding.
    void Emit(int stream, int number)
    {
        Label label;
        label.is = {Now(), streams[stream].route, uint8_t(number), 0};
        TallyOf(label).sent++;
        Forward(label);
        Plan(stream, number, uniform->GetValue(0.5, 1.5));
    }

    void Forward(Label label)
    {
        const Route& route = routes[label.is.id];
        if (label.is.hop == route.hops.size())
        {
            TallyOf(label).got += Now() - label.is.sent <= IN_TIME_S;
            return;
        }
        Hop hop = route.hops[label.is.hop];
        auto limit = thinned.find({route.stream, hop.from});
        if (limit == thinned.end() || label.is.layer < limit->second)
        {
            const std::vector<int>& queues = tids.at(hop.from);
            int tid = queues[std::min<size_t>(label.is.layer, queues.size() - 1)];
            Send(hop, label, PAYLOAD_BYTES + IPV4_UDP_BYTES, VIDEO, tid);
        }
    }

    void Send(Hop hop, const Label& label, int bytes, uint16_t type, uint8_t tid)
    {
        if (!dead.contains(hop.from))
        {
            auto packet = Create<Packet>(bytes - label.GetSerializedSize());
            packet->AddHeader(label);
            radios.Send(hop.from, hop.to, packet, type, tid);
        }
    }

    void Receive(int radio, uint16_t type, Ptr<const Packet> packet)
    {
        if (dead.contains(radio))
        {
            return;
        }
        Label label;
        packet->PeekHeader(label);
        if (type == CONTROL)
        {
            arrivals.push_back({Now(), radio, label.is.id});
            return;
        }
        label.is.hop++;
        Simulator::Schedule(MicroSeconds(FORWARDING_US), &Traffic::Forward, this, label);
    }
};

} // namespace air
