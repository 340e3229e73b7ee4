// SPDX-License-Identifier: GPL-2.0-only
// Fast fading, as through trees in wind.

#pragma once

#include <ns3/core-module.h>
#include <ns3/mobility-module.h>
#include <ns3/propagation-module.h>

#include <complex>
#include <map>
#include <vector>

namespace air
{

// Rician fading: each path is a steady ray and several scattered ones, whose phases drift. It is the same both ways,
// and leaves the mean power as it was.
class RicianFading : public ns3::PropagationLossModel
{
  public:
    explicit RicianFading(double steadyDb)
        : steadyPower(std::pow(10, steadyDb / 10))
    {
    }

  private:
    static constexpr size_t RAYS = 8;
    static constexpr double DOPPLER_HZ = 1;

    struct Ray
    {
        double radiansPerSecond, phase;
    };

    using Place = ns3::Ptr<ns3::MobilityModel>;

    double steadyPower; // as a multiple of all the scattered rays' together
    ns3::Ptr<ns3::UniformRandomVariable> uniform = ns3::CreateObject<ns3::UniformRandomVariable>();
    mutable std::map<std::pair<Place, Place>, std::vector<Ray>> paths;

    double DoCalcRxPower(double dbm, Place a, Place b) const override
    {
        std::vector<Ray>& rays = paths[std::minmax(a, b)];
        while (rays.size() < RAYS)
        {
            double hertz = DOPPLER_HZ * std::cos(uniform->GetValue(0, M_PI));
            rays.push_back({2 * M_PI * hertz, uniform->GetValue(0, 2 * M_PI)});
        }
        std::complex<double> sum = std::sqrt(steadyPower);
        double now = ns3::Simulator::Now().GetSeconds();
        for (const Ray& ray : rays)
        {
            sum += std::polar(1 / std::sqrt(RAYS), ray.radiansPerSecond * now + ray.phase);
        }
        return dbm + 10 * std::log10(std::norm(sum) / (steadyPower + 1));
    }

    int64_t DoAssignStreams(int64_t) override { return 0; }
};

} // namespace air
