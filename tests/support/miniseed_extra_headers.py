"""Generates the extra headers of miniSEED 3 that have a version 2 form."""

from datetime import UTC, datetime
from random import Random

FLAG_NAMES = [
    *["StationVolumeParityError", "LongRecordRead", "ShortRecordRead", "StartOfTimeSeries"],
    *["EndOfTimeSeries", "AmplifierSaturation", "DigitizerClipping", "Spikes", "Glitches"],
    *["MissingData", "TelemetrySyncError", "FilterCharging"],
]


def select_fields(rng: Random, **fields) -> dict:
    return {name: value for name, value in fields.items() if rng.random() < 0.7}


def generate_flags(rng: Random, *names: str) -> dict:
    return select_fields(rng, **{name: rng.random() < 0.5 for name in names})


def generate_numbers(rng: Random, *names: str) -> dict:
    return {name: rng.uniform(0, 1000) for name in names}


def generate_texts(rng: Random, *names: str) -> dict:
    return {name: "".join(rng.choices("abcXYZ ü", k=rng.randint(0, 40))) for name in names}


def generate_timestamp(rng: Random) -> str:
    return f"{datetime.fromtimestamp(rng.uniform(0, 2e9), UTC):%Y-%m-%dT%H:%M:%S.%fZ}"


def generate_exception(rng: Random) -> dict:
    return select_fields(
        rng,
        Time=generate_timestamp(rng),
        ReceptionQuality=rng.randint(0, 300),
        Count=rng.randrange(2**32),
        **generate_numbers(rng, "VCOCorrection"),
        **generate_texts(rng, "Type", "ClockStatus"),
    )


def generate_detection(rng: Random) -> dict:
    return select_fields(
        rng,
        Type=rng.choice(["MURDOCK", "Murdock", "GENERIC"]),
        Wave=rng.choice(["DILATATION", "COMPRESSION"]),
        Units=rng.choice(["COUNTS", "DECONVOLVED"]),
        OnsetTime=generate_timestamp(rng),
        MEDSNR=list(rng.randbytes(rng.randint(0, 8))),
        MEDLookback=rng.randint(0, 2),
        MEDPickAlgorithm=rng.randint(0, 1),
        **generate_numbers(rng, "SignalAmplitude", "SignalPeriod", "BackgroundEstimate"),
        **generate_texts(rng, "Detector"),
    )


def generate_calibration(rng: Random) -> dict:
    kind = rng.choice(["STEP", "Sine", "PSEUDORANDOM", "GENERIC", "ABORT"])
    required = {"Type": kind} | ({"EndTime": generate_timestamp(rng)} if kind == "ABORT" else {})
    return required | select_fields(
        rng,
        BeginTime=generate_timestamp(rng),
        EndTime=generate_timestamp(rng),
        Steps=rng.randint(0, 255),
        Trigger=rng.choice(["AUTOMATIC", "MANUAL"]),
        AmplitudeRange=rng.choice(["PEAKTOPEAK", "ZEROTOPEAK", "RMS", "RANDOM"]),
        **generate_flags(rng, "StepFirstPulsePositive", "StepAlternateSign", "Continued"),
        **generate_numbers(rng, "Amplitude", "ReferenceAmplitude"),
        **generate_numbers(rng, "Duration", "StepBetween", "SinePeriod"),
        **generate_texts(rng, "InputChannel", "Coupling", "Rolloff", "Noise"),
    )


def generate_extra_headers(rng: Random) -> dict:
    def generate_list(generate_item) -> list[dict]:
        return [generate_item(rng) for _ in range(rng.randint(0, 2))]

    time = select_fields(
        rng,
        Quality=rng.randint(0, 100),
        Correction=rng.uniform(-10, 10),
        LeapSecond=rng.randint(-1, 1),
        Exception=generate_list(generate_exception),
    )
    event = generate_flags(rng, "Begin", "End", "InProgress")
    reserved = select_fields(
        rng,
        Time=time,
        Event=event | {"Detection": generate_list(generate_detection)},
        Calibration={"Sequence": generate_list(generate_calibration)},
        Flags=generate_flags(rng, *FLAG_NAMES),
        Clock=generate_texts(rng, "Model"),
        Sequence=rng.randrange(1_200_000),
        DataQuality=rng.choice("RDQMX"),
    )
    return {"FDSN": reserved, "Other": 1}
