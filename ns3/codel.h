// SPDX-License-Identifier: GPL-2.0-only
// The queue that Linux's mac80211 keeps for one station and priority: CoDel (RFC 8289), with mac80211's target.
// mac80211 also gives each flow a queue of its own. Here all share one.

#pragma once

#include <ns3/core-module.h>
#include <ns3/network-module.h>

#include <cmath>
#include <deque>
#include <optional>

namespace air
{

class CodelQueue
{
  public:
    struct Waiting
    {
        ns3::Ptr<ns3::Packet> packet;
        uint16_t type;
        double since = ns3::Simulator::Now().GetSeconds();
    };

    size_t Length() const { return packets.size(); }
    void Push(Waiting waiting) { packets.push_back(waiting); }

    // The next packet to send, if there is one. Those that are dropped on the way are added to `lost`.
    std::optional<Waiting> Pop(uint64_t& lost)
    {
        for (; !packets.empty(); lost++)
        {
            Waiting next = packets.front();
            packets.pop_front();
            if (!Drops(next))
            {
                return next;
            }
        }
        return std::nullopt;
    }

  private:
    static constexpr double TARGET_S = 0.02, INTERVAL_S = 0.1;

    std::deque<Waiting> packets;
    double dropFrom = INFINITY; // an interval after the wait rose over the target
    double nextDrop = 0;
    int drops = 0; // in this spell, or the last
    bool dropping = false;

    bool Drops(const Waiting& next)
    {
        double now = ns3::Simulator::Now().GetSeconds();
        if (now - next.since < TARGET_S || packets.empty())
        {
            dropFrom = INFINITY;
            return dropping = false;
        }
        dropFrom = std::min(dropFrom, now + INTERVAL_S);
        if (now < (dropping ? nextDrop : dropFrom))
        {
            return false;
        }
        bool droppedLately = now - nextDrop < 16 * INTERVAL_S;
        drops = dropping ? drops + 1 : droppedLately ? std::max(drops - 2, 1) : 1;
        nextDrop = (dropping ? nextDrop : now) + INTERVAL_S / std::sqrt(drops);
        return dropping = true;
    }
};

} // namespace air
